# A rejoin filled the promoted site with purged files

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** North skips the bytes of purged files, and is promoted before their purge events replicate. The rejoin fills North and times out, other writes fail, and the purged files are readable again.

**Cause:** the rejoin [copied every missing file](bug-missing-file-stays-lost-after-rejoin.md), and a server can open a purged file until its purge is acknowledged.

**Fix:** it skips a file that the fenced site has purged, as the merge does.

**Cost:** one local request for each missing file.

**Test:** `tests/regressions/test_rejoin_fills_promoted_site_with_purged_files.py`.
