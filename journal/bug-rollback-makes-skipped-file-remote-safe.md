# A rollback makes a file remote-safe that North has without bytes (open)

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** two unreplicated files are damaged, and the first is recorded as lost. The primary is then restored from a copy in which both are intact. `wait --remote-safe` succeeds for the first, but a promoted North says that it is recorded as lost.

**Cause, from reading the code:** North publishes a lost file without its bytes and does not list it in `missing_file_ids`. The second file holds back the `lost` event, so the histories still agree, and only the primary's flag, which the rollback undoes, said that North lacks the bytes. A rollback directly after the publication is reported as a divergence, which is not explained.

**Left to try:** list such a file as missing until its `lost` event has arrived. No attempt was made yet.

**Test:** `tests/regressions/test_rollback_makes_skipped_file_remote_safe.py`, expected to fail intermittently.
