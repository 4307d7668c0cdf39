# At m = 3, two failed state directories and one crash stop the site (open)

**Found by:** an independent test of one site's core, by a model that wrote none of it.

**Symptom:** at 4+3, the state directories of two etcd members failed, and a third member's server crashed before they were replaced. No file could be read or written until that server returned. Nothing is lost, and 10+4 is not affected.

**Cause:** a site has 2m-1 members, and five survive two failures, not three.

**Status:** not fixed, and no fix was run. `status` now [reports both faults](bug-failed-state-directory.md).

| Option | Why it was not built |
|---|---|
| Seven members at m = 3 | It is the fix, for sites of at least seven servers. A cold start and `recover-etcd` count the majority from the configuration, so both must first learn the real number of voters, or an upgraded site with five could recover beside its own quorum. A site of seven could then evacuate no server |
| Replace a member at once if its directory has failed | It shortens the exposure from `etcd_replacement_delay` to seconds, but three faults at once still stop the site |

**Test:** `tests/regressions/test_three_parity_site_loses_etcd_quorum.py` shows the bug.
