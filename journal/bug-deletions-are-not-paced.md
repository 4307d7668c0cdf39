# Deletions and bulk reads are not paced below closes

**Found by** an independent stress test, by a model that wrote none of the code.

**Symptom.** A mass deletion, or bulk readers, raise the p99 of closes many times over.

**Cause.** A shard's log takes commands in the order of arrival, and a client keeps up to 2,048 deletions in flight. Chunk reads in progress are unbounded, and share the I/O loops and flash with appends.

**Status:** open; nothing was built. The plan for deletions is to submit one command of 16 at a time while the shard has had a close in the last second. It belongs in the loop of `MutateCall::apply_mutations`, which checks for a disconnected caller and audits before each further step. It slows a client's own closes, which queue behind its deletions in `MutationBatcher`, so it must be measured on idle cores. None were available.

**Test.** `DeletionPacingTest` in `tests/simulation`, an expected failure. The simulator has no CPU costs, so it cannot show the effect of bulk reads.
