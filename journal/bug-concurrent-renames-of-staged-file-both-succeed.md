# Open: two concurrent renames of a staged file both succeed

**Found by:** a linearizability check in an independent test, by a model that wrote none of the mount.

**Symptom:** two mounts rename one staged file to the same name, and neither gets `ENOENT`. That happened in 1 of 150 races, and in 5 of 150 with version 0.5.0. It did not with different targets, or outside a staging dataset.

**Probable cause, not traced:** the other rename falls between the kernel's lookups of the source and the target. Both names then have one inode, as hard links do, and the kernel reports success without a request to the mount.

**Fix:** not attempted, for lack of time.

**Test:** `tests/regressions/test_concurrent_renames_of_staged_file_both_succeed.py`, expected to fail intermittently.
