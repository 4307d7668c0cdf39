# One key's open segments stopped other writers

Suspected in [the audit of requests](request-audit.md), and reproduced by a model. A key opened segments and renewed them with `ExtendSegment`. On 8 servers with 128 MiB of flash each, it held about 3,450 empty segments, and another beamline's writer then got none for 15 s.

**Cause.** A flash device holds at most one chunk for each allocation unit, and a shard 16,384 open segments. Neither was divided among keys, and an empty chunk raises neither the flash level nor the level at which segments are sealed early.

**Fix.** Servers report how many chunks their flash holds. While open segments take 60% of either limit, a key that has its share in a shard waits for further ones; the shares of all shards are a tenth of the limit, and at least 16 each. At 80% the leader seals a key's segments beyond its share, because concurrent requests all pass the check. Writers of data do not keep flash at these levels: a chunk with data takes at least one unit, and is sealed early from 50% on.

**Wrong guess.** The plan was to give each key a fixed share of the shard's 16,384. The measurement ruled that out: the devices' limit came first. A fixed limit that is low enough for such a site would stall a mount or gateway with many writers on one key.

**Cost.** While one key keeps the level at 60%, every key is limited to its share.

**Several keys.** Ten keys could still take all segments within their shares. From 80% on, the leader now lowers the share until the keys with several segments together hold 60% of the shard's part of the limit. Each key keeps one segment in each shard, so as many keys as that part has segments can still fill it.

**Tests.** `tests/regressions/test_open_segments_of_one_key_stop_ingest.py`; `SegmentAllocatorTest.KeyIsLimitedToItsShareOnlyWhileOpenChunksTakeMostOfFlash`, `ManyKeysWithinTheirSharesLoseSegmentsWhileOpenChunksFillFlash`.
