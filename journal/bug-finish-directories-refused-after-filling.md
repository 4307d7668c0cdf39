# `--finish-directories` was refused once the promoted site had a new replica

**Found by** an independent test, by a model that wrote none of the code. No release had this bug.

**Symptom:** after "Filling a new site", unknown names still gave exit status 4, but `admin declare-primary-lost --finish-directories` said that the site was no replica.

**Cause:** the option shared the role check of the promotion.

**Fix:** at a primary that has lost its predecessor, the command only finishes the directories.

**Test:** `test_finish_directories_is_refused_after_filling`.
