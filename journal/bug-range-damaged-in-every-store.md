# One key range that is damaged in every store stops its shard

**Found by:** a review of the code and the journal, by a model.

**Symptom:** the same block of a dataset's entries is damaged in all stores of a shard. The shard stays unavailable, also for its other datasets. The stores are kept.

**Cause:** a replica is seeded only from a state that [matches its digest](verifying-metadata-stores.md). The loss exceeds the tolerated failures.

**Not fixed.** The damaged keys cannot be recovered from the stores. Left to try: seed the rest, and refuse only the datasets that the range belongs to. It was not built: a replica that replays the log over absent keys computes other outcomes than the committed ones, so the state machine would first have to refuse every command that touches the range. The keys of segments and requests also belong to no single dataset.

**Tests:** `tests/regressions/test_range_damaged_in_every_store_stops_shard.py`, expected to fail.
