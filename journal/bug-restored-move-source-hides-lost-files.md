# The restoration of a move's source makes a removed dataset complete (open)

**Found by:** an independent test of the restoration of moved files, by a model that wrote none of it.

**Symptom:** a dataset's files are moved and it is removed. During a cut the primary creates it again and acknowledges a file. After the promotion that file is "not found", where 0.3.0 gave exit status 4.

**Cause:** the promotion restores the moved file, which creates the dataset again as a local, complete one. Any write at a promoted site does the same.

**Left to try:** a dataset that is created below an interrupted directory must stay interrupted until `finish`. No attempt was completed. The restoration stays, because without it every such move leaves the file at neither path.

**Tests:** `tests/regressions/test_restored_move_source_hides_lost_files.py`, expected to fail.
