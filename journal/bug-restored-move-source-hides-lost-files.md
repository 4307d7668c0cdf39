# The restoration of a move's source makes a removed dataset complete

**Found by:** an independent test of the restoration of moved files, by a model that wrote none of it.

**Symptom:** a dataset's files are moved and it is removed. During a cut the primary creates it again and acknowledges a file. After the promotion that file was "not found", where 0.3.0 gave exit status 4.

**Cause:** the promotion restored the moved file, which created the dataset again as a local, complete one. [Any write at a promoted site](bug-write-at-promoted-site-hides-lost-files.md) did the same.

**Fix.** The source is [copied below `/reconciled`](bug-restored-move-source-serves-stale-bytes.md), and its dataset stays removed.

**Tests:** `tests/regressions/test_restored_move_source_hides_lost_files.py`.
