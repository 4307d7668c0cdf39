# An interrupted `get` onto the mount published its temporary files

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** ten interruptions of `get -r` with SIGINT left 22 files `.recovered/.paldera-*.partial`. Those names are reserved, so `get -r` of the copy exited with 1.

**Cause:** the process raised the signal while calls on worker threads still owned their files, so no destructor removed the temporary names. Any file system without `O_TMPFILE` kept such files.

**Fix:** after a signal, such files cannot be created, written or published, and the event loop runs until all are destroyed. Joining the workers was rejected: one can be blocked on a pipe or a terminal.

**Cost:** on such a file system, a blocked call delays the exit by up to 10 s. Its file then remains, as after SIGKILL.

**Test:** `tests/regressions/test_interrupted_get_onto_mount_publishes_temporary_file.py`.
