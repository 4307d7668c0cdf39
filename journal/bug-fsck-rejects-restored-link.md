# fsck reported a wrong digest for the restore of a link

Found before a release by the [property test of keys' requests](request-audit.md#the-property-test), in 5 of 32 seeds: "event N does not match its digest".

**Cause.** A fix for followers added the link's target to the restore event for every key but the servers'. fsck reads events with an admin key, and computes their digests.

**Fix.** A request with `includes_layouts`, as fsck sends it, gets the stored event. A first fix withheld the target from every reader of the whole dataset, and so from the feed.

**Test.** `tests/regressions/test_fsck_rejects_restored_link.py`.
