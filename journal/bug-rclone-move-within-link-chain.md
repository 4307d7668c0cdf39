# `rclone move` deleted a link that its destination needed

**Found by:** an independent test of the S3 gateway, by a model that wrote none of the code.

**Symptom:** the destination was a link to the source, which was a link to a file. The move exited with 0 and left both unreadable. The file remained.

**Cause:** [an alias](bug-rclone-move-onto-link.md) was recorded only with the file at the end of the chain.

**Fix:** in format 5 it is also recorded with each other link of the chain that leads to the file. Looking for it in the file's record would have needed no new format, but was rejected: other links to that file displace it there.

**Cost:** a commit for each such link. A purge after a comparison can take one more attempt for each.

**Tests:** `tests/regressions/test_rclone_move_deletes_link_that_its_destination_needs.py`.
