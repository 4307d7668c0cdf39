# An unmount after a child's last close marked a complete file

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** 1 of 20 rounds, if a child that had not written closed the file over 1 s after its writer.

**Cause:** such a close needs no new seal, and so did not restart the time in which an unmount counts as its dropped RELEASE.

**Fix:** every close that may be the last restarts it.

**Tests:** `test_unmount_right_after_a_close_leaves_a_complete_file[True]`.
