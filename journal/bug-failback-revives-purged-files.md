# A failback revived purged files

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** North skips the bytes of purged files, and is promoted before their purge events replicate. After the rejoin and the switch back, the primary serves the files. It calls them remote-safe until North has compared the dataset, and North then copies them until it is full.

**Cause:** the rejoin [did not copy these files](bug-rejoin-copies-purged-files.md), but the rejoined site reused their content from its discarded history, which keeps it until a purge is acknowledged. The switch then acknowledged their events.

**Fix:** in format 6 a site does not reuse a file that it has purged and that its peer has without bytes. The file is recorded as lost at both sites, so it is never remote-safe.

**Rejected, by reading the code:** reusing no purged file would copy those that the peer has, to a site that may be full while it holds the discarded content. Reusing no file that the peer lacks could drop the only copy of a file that was never purged.

**Cost:** one local request for each page of events with such a file, and a failed copy for each file. A rejoin repeats no deletion, so the names remain, and their dataset is not remote-safe until they are removed again.

**Test:** `tests/regressions/test_failback_revives_purged_files.py`.
