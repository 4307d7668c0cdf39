# A multipart copy onto itself reverted a concurrent write

**Found by:** the model that fixed [the sequential case](bug-multipart-self-copy-reverts-name-change.md), as a limit of that fix.

**Symptom:** a staged file is copied onto itself in one part without a range, and a PUT of other bytes is concurrent with the completion. Both succeed, and the file has its old bytes.

**Cause:** `publish_parts` compares the file's entity tag in one request, and `write_parts` replaces the file unconditionally in another.

**Fix:** the mutation that publishes the parts expects the staged id and version that were compared. Otherwise the completion is 409.

**Test:** `test_self_copy_part_without_range_reverts_concurrent_write` in `tests/regressions` runs the race 50 times. Before the fix, it failed in each of 20 runs.
