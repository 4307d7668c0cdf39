# A file that is closed during a paced finish blocks the rejoin

**Found by:** an independent test of dataset lifecycles across two sites, by a model that wrote none of the code.

**Symptom:** during a WAN cut, the finish of a large staging dataset waits for its backlog, and an upload into it ends with "kept under .recovered". After a promotion, `admin rejoin` waited for that file for good, and no command reached its bytes.

**Cause:** the recovery of the draft waits for the end of the finish, which a fenced site never continues, and the rejoin waits for the draft.

**Fix.** In format 5, a fenced site recovers the draft as a staged file at once. The rejoin sets it aside with the other staged files.

**Tests:** `tests/regressions/test_open_file_in_paced_finish_blocks_rejoin.py`.
