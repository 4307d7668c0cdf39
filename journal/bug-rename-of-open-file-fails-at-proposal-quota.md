# The rename of an open file failed at a proposal's quota

**Found by.** An independent test of admission and quotas, by a model that wrote none of it. The release of format 4 has it too.

**Symptom.** `rename` of an open file on the mount failed with `ENOSPC`, so the file kept its temporary name.

**Cause.** The mount checks the new name with the lookup for a new file, whose `creation_status` includes the quota.

**Fix.** The rename ignores `kFull`. The shard checks the quota last, so that `kFull` hides no other error.

**Cost.** At the quota, a create in a finished dataset reports that instead of `ENOSPC`, and a create of an unreleased name waits for the name first. Servers before 0.6.0 check the quota first, so with them an unreleased name may be noticed only by a later commit of the file.

**Test.** `tests/regressions/test_rename_of_open_file_fails_at_proposal_quota.py`, which fails without the fix.
