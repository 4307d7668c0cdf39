# Six etcd voters could not be recovered after the loss of three

**Found by:** an independent test of the change to seven etcd members, by a model that wrote none of it.

**Symptom:** a site of seven servers at m = 3 removed one, and later lost three etcd directories. It had no quorum, and `recover-etcd` answered that 3 of 5 directories exist and will restore it.

**Cause:** that change. Six voters remain, while `get_etcd_member_count` gives five for six servers, and the recovery used that count.

**Fix:** etcd lists its members only with a quorum, so each server saves their count in the file `voter-count` of its etcd directory. A recovery uses the larger of the two counts. An outdated file is safe: at most three directories survive, the recovery replaces one, and two are no majority of five.

Removing the sixth voter was rejected, because the failure could precede the removal. Assuming six at every such site would force a new cluster where three of five restart by themselves.

**Cost:** one synced write when a member starts or the count changes.

**Tests:** `tests/regressions/test_six_etcd_voters_cannot_be_recovered.py`.
