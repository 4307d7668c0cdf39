# fsck reported a wrong digest for the restore of a link

Found before a release by the [property test of keys' requests](request-audit.md#the-property-test), in 5 of 32 seeds: "event N does not match its digest".

**Cause.** A fix for followers added the link's target to the restore event for every key but the servers'. fsck reads events with an admin key, and computes their digests.

**Fix.** Only a key that reads a part of the dataset gets the target. Any other can read the event that created the link.

**Test.** `RequestProperty` in `tests/simulation/request_fuzzing`.
