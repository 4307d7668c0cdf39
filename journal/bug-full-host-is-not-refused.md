# A full host stopped writes while admission was open

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** with 13 servers at 4+3 on seven hosts, every write hung for 60 s and failed with exit status 1 at 54% of the capacity. The status said that admission was open, and no alert fired. With 14 equal servers, the rebuild of a dead one had the same effect at 58%.

**Cause:** every segment needs each of those hosts, and one was full. The level of a tier was that of the k+m emptiest servers, whatever their hosts.

**Fix:** `compute_site_usage` counts a host with only as many servers as a write may give it chunks. Admission, compaction and North's copies of purged files share it.

**The rebuild** still filled the dead server's host, because repair preferred the best spread to free space. Repairs and moves now avoid a server of a host that every write needs, once it is 80% full and ten points fuller than the site. The remaining chunks go to other hosts, and move back when the host has room.

Sizing the reserve by host was rejected by calculation: with two servers on a host it is half of the capacity, so the site would always refuse at the level at which it did only after a failure.

**Cost:** those segments have two chunks on one host, which `domains` in the status shows. They are still better protected than without the rebuild. The room that remains is 15% of one server, and every segment puts a chunk there, so the dead server must still be replaced.

**Tests:** `SiteUsage.LevelIsHighWhenAHostThatEverySegmentNeedsIsFull`, `FailureDomainTest.RebuildLeavesRoomForWritesOnARequiredHost`.
