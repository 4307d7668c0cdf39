# A wrong segment length kept data on flash

Found by an independent test of the servers' guards, by a model that wrote none of the code. Segments that were released one byte too long counted as damaged, never drained, and filled flash for all beamlines.

**Cause.** The shard sealed at the length that the writer claimed.

**Fix.** In format 3 a release never raises the length. If the writer claims more than is committed, the segment is sealed at the committed length. The first version also refunded the uncommitted rows to admission control, which let a client that never commits exceed its share 13 times in a simulation test; they now stay charged.

**Cost.** A segment with abandoned rows does not pass to the next writer.

**The same through invented extents.** A client that committed an extent which it had never appended had the same effect, and so had one that committed wrong cell checksums and reported the cells: every chunk of the segment counted as damaged, and damaged chunks did not drain.

A sealed, damaged flash copy now drains with its bytes and its damage flag, and is then deleted from flash. If the chunk already has a damaged disk copy, the new one takes each slice from whichever copy has it. The old disk copy is deleted before the flash copy, because recovery cannot rank two damaged copies. The server reports the new tier of a damaged chunk, which it did not before.

Asking the chunk servers for their lengths before each commit was rejected: it adds a round trip to every close, and does not cover wrong checksums.

A copy with a range that is unreadable in both tiers stays on flash until it is repaired or deleted, and is tried again only after a restart. Only a device fault causes that. The other files of a segment with an invented extent stay readable, and the segment still counts as beyond repair; a segment holds the rows of one key.

The test of invented extents first checked only `undrained_bytes`. It now also requires that `flash_used_fraction` returns to the empty site's value. Equality failed, also in the control, because the shard's log grows on flash; the test allows for that, and pads the segment to three times the allowance. It still failed one full run, and 17 of 144 runs under load, because it took the empty value while the logs were being created: between 0.0017 and 0.0058. It now waits until that value is constant.

**Tests.** `test_wrong_segment_length_fills_flash_for_all_beamlines.py` and `test_invented_extent_keeps_segment_on_flash.py` in `tests/regressions`; the last two tests of `src/chunkstore/drainer_test.cpp`.
