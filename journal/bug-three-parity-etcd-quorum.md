# At m = 3, two failed state directories and one crash stopped the site

**Found by:** an independent test of one site's core, by a model that wrote none of it.

**Symptom:** at 4+3, the state directories of two etcd members failed, and a third member's server crashed before they were replaced. No file could be read or written until that server returned. Nothing was lost, and 10+4 is not affected.

**Cause:** a site had 2m-1 members, and five survive two failures, not three.

**Fix:** at m = 3 a site of at least seven servers has seven members. An upgraded site fills the two vacancies as it fills any other, and so does one that gains its seventh server. Replacing a member as soon as its directory fails was rejected, because three faults at once would still stop the site.

An earlier pass left this open for two reasons:

| Objection | Answer |
|---|---|
| A site of seven could evacuate no server | If no server can replace an evacuating member, the others remove it, as long as 2m-1 voters remain |
| An upgraded site that still has five voters could recover beside its own quorum | A recovery needs at most three surviving directories and replaces one of them. The other two are no majority of five |

**Cost:** two more etcd processes and directories. Until an upgraded site has seven voters, a cold start from only three directories waits 120 failure timeouts.

**Not covered:** with five or six servers no number of members survives three failures, because the other three are no majority. Such a site has five, or six after an evacuation.

**Tests:** `tests/regressions/test_three_parity_site_loses_etcd_quorum.py`, `test_an_etcd_member_that_no_server_can_replace_is_evacuated`, and `test_six_server_site_loses_etcd_quorum.py`, which is expected to fail. Tests that counted five members on seven or more servers now count seven.
