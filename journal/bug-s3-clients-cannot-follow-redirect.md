# s3fs could not follow North's redirect

**Found by:** an independent test of the gateway, by a model that wrote none of the code. The existing test built the second request itself.

**Symptom:** reading an unreplicated file gave 403 `SignatureDoesNotMatch`, and `isfile()` was false. s5cmd and rclone failed too if both sites had one host name.

**Cause:** s3fs repeats North's `Host` field at the primary, whose own name was signed. Go keeps `Authorization` if only the port changes, and the gateway preferred that field to the URL's signature.

**Fix:** the redirect's URL has the signed host in the parameter `signed-host`, which is signed too and replaces the field. A primary of 0.6.0 ignores it. A presigned URL takes precedence over `Authorization`.

**Test:** `test_s3_clients_cannot_follow_redirect` in `tests/regressions`.
