# A full backlog refused multipart uploads below a staging prefix

**Found by.** An independent test of admission and quotas, by a model that wrote none of it. The release of format 4 has it too.

**Symptom.** CreateMultipartUpload in a new dataset below a staging prefix answered 503 while the backlog was full. A PUT succeeded.

**Cause.** The exemption of staged files read the dataset's record. A PUT creates the record with its segment request; CreateMultipartUpload does not.

**Fix.** Mutations use `is_new_file_staged`, as lookups do. It applies the staging prefixes to a dataset without a live record.

**Test.** `tests/regressions/test_full_backlog_refuses_multipart_below_staging_prefix.py`, which fails without the fix.
