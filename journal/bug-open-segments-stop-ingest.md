# One key's open segments stop other writers (open)

Suspected in [the audit of requests](request-audit.md), and reproduced by a model. A key opens segments and renews them with `ExtendSegment`. On 8 servers with 128 MiB of flash each, it held about 3,450 empty segments, and another beamline's writer then got none for 15 s.

**Cause.** A flash device holds at most one chunk for each allocation unit, and a shard 16,384 open segments. Neither is divided among keys, and an empty chunk raises neither the flash level nor the level at which segments are sealed early.

**Wrong guess.** The plan was to give each key a share of the shard's 16,384. The measurement ruled that out: the devices' limit came first. A fixed limit that is low enough for such a site would stall a mount or gateway with many writers on one key.

**Left to try.** Servers report their free chunk slots in `ServerLoad`; below a threshold, leaders refuse and seal the segments of the key that holds most. No fix was implemented.

**Test.** `tests/regressions/test_open_segments_of_one_key_stop_ingest.py`, an expected failure.
