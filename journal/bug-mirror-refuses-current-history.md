# `follow --from` refuses the current history after a run from the start

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** after a rollback, `follow --from N --output-directory` exits with 1 and asks for a run without `--from`. After that run it can still refuse a number of the current history.

**Cause:** the [check of the history](bug-resumed-follower-skips-files.md) uses the download with the highest file id below N. A download of the replaced history stays in the directory, and decides until a current one has an equal or higher id below N.

**Not fixed:** no fix was built. The directory would have to record which history a run from the start has covered, and up to which event. The checkpoint cannot: if it advanced with every event, a follower could not continue at a replica that is behind. Removing the check would omit files without an error. A run without `--from` works, and fetches only what is missing.

**Test:** `tests/regressions/test_mirror_from_misjudges_history.py` is expected to fail.
