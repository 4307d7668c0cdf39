# `rclone cat` of an unreplicated file printed nothing at North

**Found by:** an independent test of the gateway, by a model that wrote none of the code.

**Symptom:** `rclone cat`, `md5sum` and `lsl` of such a file exited with 0 and no output.

**Cause:** rclone sends HEAD, which North redirects or proxies, and then looks for the file in its directory's listing, which has only the replicated names.

**Fix:** that HEAD is 503 for rclone's user agent. A staging dataset is exempt, because its listing fails. Refusing the listing after such a HEAD was rejected, because it can reach another gateway. Refusing every listing of a dataset with a backlog would stop the mirrors of a running acquisition.

**Cost:** `rclone copy` and `copyto` of that one file, which need no listing and send the same HEAD, now wait in their retries and then fail.

**Test:** `test_rclone_cat_of_unreplicated_file_prints_nothing` in `tests/regressions`.
