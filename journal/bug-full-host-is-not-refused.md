# A full host stopped writes while admission was open

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** with 13 servers at 4+3 on seven hosts, every write hung for 60 s and failed with exit status 1 at 54% of the capacity. The status said that admission was open, and no alert fired. With 14 equal servers, the rebuild of a dead one had the same effect at 58%.

**Cause:** every segment needs each of those hosts, and one was full. The level of a tier was that of the k+m emptiest servers, whatever their hosts.

**Fix:** `compute_site_usage` counts a host with only as many servers as a write may give it chunks. Admission, compaction and North's copies of purged files share it.

**Open:** the rebuild still fills the dead server's host, because repair prefers the best spread to free space, and each server reserves only its share of the site's reserve. The site now refuses explicitly, but ingest stops. Rebuilding on other hosts would leave those segments with two chunks on one host, below the first promise, so a fix must size the reserve by host. Not tried.

**Test:** `SiteUsage.LevelIsHighWhenAHostThatEverySegmentNeedsIsFull`.
