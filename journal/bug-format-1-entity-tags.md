# Files of format 1 can share an ETag

**Found by:** a review of the code and the journal, by a model.

**Symptom:** two files that release 0.1.0 stored, with equal size and CRC-64, have one ETag after the upgrade. If one replaces the other under a name, `If-Match` with the old tag returns the new bytes. By the code, files that North stored before its own upgrade also have other tags than at the primary; no test shows that.

**Cause:** only the events of later formats put a version into the tag; see [entity tags](s3-entity-tags.md).

**Not fixed.** Any fix changes tags that release 0.1.0 has handed out, and during a rolling upgrade gateways would disagree on them. Left to try: accept that once, at a rise of the format. It would fail running conditional downloads and invalidate caches, and was not built.

**Tests:** `tests/regressions/test_format_1_files_share_an_etag.py`, expected to fail.
