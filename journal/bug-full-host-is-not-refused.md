# A full host stopped writes while admission was open

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** with 13 servers at 4+3 on seven hosts, every write hung for 60 s and failed with exit status 1 at 54% of the capacity. The status said that admission was open, and no alert fired. With 14 equal servers, the rebuild of a dead one had the same effect at 58%.

**Cause:** every segment needs each of those hosts, and one was full. The level of a tier was that of the k+m emptiest servers, whatever their hosts.

**Fix:** `compute_site_usage` counts a host with only as many servers as a write may give it chunks. Admission, compaction and North's copies of purged files share it.

**Open:** the rebuild still fills the dead server's host, because repair prefers the best spread to free space. The site refuses explicitly, but ingest stops.

| Option | Result |
|---|---|
| Repairs and moves avoid a server of a host that every write needs, from 80% on | Built and undone. Writes continued at 58% of the capacity. But in an independent test, 11 of 80 segments lost the protection against a host and two disks, where the rebuild would have ended at 88% without throttling any write |
| The same from 90% on, where throttling starts | Built and undone. In the simulator, the second of two writes of 1 MiB was refused. It gains at most 5% of one server, and still gives up protection |
| Size the reserve by host | Rejected by calculation. With two servers on a host it is half of the capacity, so the site would always refuse at the level at which it now does only after a failure |

Every new segment puts a chunk on that host, so any fix trades the protection of saved data for ingest. A spare host avoids both.

**Tests:** `SiteUsage.LevelIsHighWhenAHostThatEverySegmentNeedsIsFull`, and the expected failure `FailureDomainTest.RebuildFillsARequiredHost`.
