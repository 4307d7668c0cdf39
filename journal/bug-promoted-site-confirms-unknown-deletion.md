# A promoted site calls a lost file absent in `rm`, `mv` and DeleteObject

**Found by:** an independent test of histories and roles, by a model that wrote none of the code.

**Symptom:** for a file in a dataset that North never got, `stat` exits with 4, but `rm` and `mv` with 3, and DeleteObject succeeds. A rejoin then brings the file back.

**Cause:** the client asked whether a miss is final only for reads.

**Fix:** it also asks when a deletion, a rename or a change of attributes does not find its entry. Earlier clients keep the old answer.

**Tests:** `tests/regressions/test_promoted_site_confirms_deletion_of_unknown_file.py`.
