# A proposal's refusal failed the open first file of a dataset

**Found by.** An independent test of admission and quotas, by a model that wrote none of it. The release of format 4 has it too.

**Symptom.** A file was open, without rows, in a new dataset when its proposal was closed or reached its quota. Its close failed if it wrote more than 20 failure timeouts later.

**Cause.** `check_proposal_accepts_rows` assumed that a draft creates the record of its dataset. A draft that has no rows and is not acknowledged does not.

**Fix.** Without a live record, the check looks for a draft in the dataset. Creating the record with the draft was rejected, because a multipart upload without parts would then create a directory.

**Cost.** A segment request for a dataset without a record, in a full or closed proposal, scans the shard's drafts.

**Test.** `tests/regressions/test_proposal_refusal_fails_first_file_of_dataset.py`, which fails without the fix.
