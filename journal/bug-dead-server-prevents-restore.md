# A lost segment with a chunk on a dead server was never restored from the other site

Found by an independent test of the two sites, by a model that wrote none of the code. At 4+3, three chunks were damaged and the server of a fourth had died.

**Cause.** The restore counted only chunks flagged as damaged, and a dead server reports nothing.

**Fix.** A chunk on a server that is down counts if the segment has other damage, or if the server is being evacuated. The segments are listed again whenever the cluster map changes. Counting every server that is down was rejected, because the outage of a few racks would send all their files across the WAN.

**Cost.** A damaged segment can be restored although its other servers would have returned.

**Tests.** `tests/regressions/test_dead_server_prevents_restore_from_peer.py`. No test covers more than m evacuated servers without damage.
