# Throttled PUTs of boto3 timed out

**Found by:** an independent test of the connectors, by a model that wrote none of the code.

**Symptom:** at 600 kB/s, 5 of 10 concurrent PUTs of 7 MiB got no response within 60 s. Their paced rows were discarded.

**Cause:** the gateway reads at least 24 rows ahead, so the client had sent its whole body and saw no progress.

**Fix:** while an upload waits for its rows, the gateway repeats `100 Continue` every 10 s, which restarts the client's read timeout. Only botocore gets that, and only with `Expect: 100-continue`: Go's older HTTP clients fail at the sixth interim response, and rclone waits 5 minutes. A smaller read-ahead was rejected, because the two kernels' socket buffers can hold such a body too.

**Remaining:** a client that cannot send for 60 s still times out, and so does one behind a proxy that answers `Expect` itself.

**Test:** `tests/regressions/test_throttled_put_gets_no_response.py`.
