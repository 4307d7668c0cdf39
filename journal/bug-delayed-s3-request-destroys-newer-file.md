# A delayed S3 request deleted or replaced a newer file

**Found by:** reading [the earlier fix](bug-late-mutations.md). It had no reproduction.

**Symptom:** a PUT, DeleteObject or DeleteObjects that reached the gateway after its client had repeated it and saved a newer file destroyed that file. A repeated PUT also replaced newer metadata.

**Cause:** only a disconnection marked a request as abandoned.

**Fix:** a request [destroys nothing that changed after its signature](s3-late-requests.md). It gets 503 `RequestOutdated`, for DeleteObjects as a whole, because clients do not repeat single keys.

**Tests:** `src/s3/late_requests_test.cpp` and `tests/regressions/test_delayed_s3_request_destroys_newer_file.py`, whose `test_delayed_put_takes_free_name` and `test_delayed_presigned_request_deletes_newer_file` are expected to fail.
