# A restored move source takes a path that the lost primary had reused (open)

**Found by:** an independent test of promotion, rejoin and reconciliation, by a model that wrote none of the code.

**Symptom:** a promotion restores the source of a lost move although the primary had acknowledged other bytes at that path, and the path returns the earlier bytes.

**Cause:** the promotion restores the source at its own path. North had acknowledged the deletion, so the primary was free to reuse the name.

**Left to try:** restore the source below `/reconciled`, and let the merged file keep the path at a rejoin. No attempt was made yet. The restoration stays, because without it a moved remote-safe file is readable at neither path, which needs no reuse of the path.

**Tests:** `tests/regressions/test_restored_move_source_serves_stale_bytes.py`, expected to fail.
