# Deletions and bulk reads were not paced below closes

**Found by** an independent stress test, by a model that wrote none of the code.

**Symptom.** A mass deletion, or bulk readers, raised the p99 of closes 16-fold and 54-fold.

**Cause.** Every replica applied deletions as fast as clients sent them, on the loop that closes need. Chunk reads in progress were unbounded, and a loop served all of them before it polled for appends again.

**Fix.** `DeletionPacer` and `ReadThrottle`, which act only during ingest. [The decision](background-work-and-closes.md) has the traces, the options and the costs.

**Tests.** `DeletionPacingTest` in `tests/simulation`, and `ReadThrottleTest` in `src/chunkstore`. The simulator has no CPU costs, so the second uses a device's queue.
