# S3 answered 304 for a staged file that had changed

Found by an independent test, by a model that wrote none of the code. A GET with `If-Modified-Since` got 304 after the close of a file that had been overwritten before that time.

**Cause.** `Last-Modified` was the time of the writer's last version, but S3 shows the bytes only from the close on.

**Fix.** In format 3, the end of a write lease that has changed the file sets that time. A modification time that the writer has stored, as the mount does, stays.

**Test.** `tests/regressions/test_staged_last_modified_precedes_close.py`.
