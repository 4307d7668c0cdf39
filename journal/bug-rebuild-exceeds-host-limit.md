# A rebuild put m-1 chunks of a segment on one host (the manual was wrong)

**Found by** an independent test of the core, by a model that wrote none of it.

**How it showed.** With 16 servers on 7 hosts at 10+4 and one host down beyond `repair_grace`, a rebuild put a third chunk on a host. The manual said that a host never holds more than m-2.

**Why the behaviour stays.** The rebuilt chunk only adds to what survives while the host is down, so refusing it would lose protection. The sentence now speaks of writes.

**Test.** `test_repair_exceeds_host_limit.py` first required the limit. After an independent review, it requires that the rebuild happens and exceeds the limit by only one chunk, that the status reports the segment as crowded with the right `disks_after_host_loss`, which was 1, and that the chunk moves after the host has returned.
