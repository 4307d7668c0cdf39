# A wrong segment length kept data on flash

Found by an independent test of the servers' guards, by a model that wrote none of the code. Segments that were released one byte too long counted as damaged, never drained, and filled flash for all beamlines.

**Cause.** The shard sealed at the length that the writer claimed.

**Fix.** In format 3 a release never raises the length. If the writer claims more than is committed, the segment is sealed at the committed length. The first version also refunded the uncommitted rows to admission control, which let a client that never commits exceed its share 13 times in a simulation test; they now stay charged.

**Cost.** A segment with abandoned rows does not pass to the next writer.

**Remaining.** A client that commits an extent which it never appended has the same effect, because damaged chunks do not drain. `test_invented_extent_keeps_segment_on_flash.py` shows it as an expected failure. A fix has to drain and evict damaged copies with their mark, and was not attempted.

**Tests.** `tests/regressions/test_wrong_segment_length_fills_flash_for_all_beamlines.py`.
