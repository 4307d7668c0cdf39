# More than 4,096 files that neither site had blocked a switch

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** North skipped over 4,096 purged files of a dataset and was promoted. After the rejoin and a switch back, the next switch sometimes waited without a backlog.

**Cause (by reading):** a comparison checked only the listed missing files. Unlisted ones then entered the list, and no comparison followed.

**Fix:** `record_permanent_losses` reads the list again, and also checks the files that have entered it.

**Failed attempt:** the same loop was first withdrawn because its test could not be completed in time.

**Cost:** that comparison takes longer, in proportion to the number of such files.

**Test:** `tests/regressions/test_many_lost_files_block_second_switch.py`.
