# The forecast of throttling outlives the ingest

**Found by:** an independent test of the status page in a browser, by a model that wrote none of it.

**Symptom:** with a drain of 2 MB/s, "Throttling in 58 s" and its warning stayed for 14 s at 0 B/s.

**Cause:** [the earlier fix](bug-status-figures.md) ended a forecast only if the level also fell. A slow drain frees whole segments, so the level stays constant for seconds. Its unit test had a continuous drain.

**Fix:** three samples without ingest end the forecast, whatever the level does.

**Cost:** a writer that pauses for over 3 s between bursts has no forecast during its pauses.

**Test:** `LevelTrendTest.EndsWithTheIngestAlthoughNothingIsFreed`.
