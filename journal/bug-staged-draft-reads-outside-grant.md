# A staged draft gave access to a file outside the read grant

Found by an independent test of the servers' guards, by a model that wrote none of the code. A key that could write a staging dataset and read a part of it opened another file, saved the draft under a readable path, and got the file's layout.

**Cause.** `GetLayout` of a draft authorized by the draft's path, which its writer chooses.

**Fix.** It authorizes by the paths of the staged file, or by the last one if it has no link.

**Cost.** None.

**Tests.** `tests/regressions/test_staged_draft_reads_file_outside_grant.py`.
