# Six etcd voters cannot be recovered after the loss of three (open)

**Found by:** an independent test of the change to seven etcd members, by a model that wrote none of it.

**Symptom:** a site of seven servers at m = 3 removes one, and later loses three etcd directories. It has no quorum, and `recover-etcd` answers that 3 of 5 directories exist and will restore it.

**Cause:** that change. Six voters remain, while `get_etcd_member_count` gives five for six servers, and the recovery uses that count.

**Left to try:** remove the voter above the expected count, or have the recovery use the stored list of members. Assuming six for every such site would permit a recovery beside an intact majority of five. No attempt was made yet. The change stays, because without it three failures stop every site at m = 3, whatever its size.

**Tests:** `tests/regressions/test_six_etcd_voters_cannot_be_recovered.py`, expected to fail.
