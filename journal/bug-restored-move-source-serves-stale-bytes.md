# A restored move source takes a path that the lost primary had reused

**Found by:** an independent test of promotion, rejoin and reconciliation, by a model that wrote none of the code.

**Symptom:** a promotion restored the source of a lost move although the primary had acknowledged other bytes at that path, and the path returned the earlier bytes. A rejoin then set the later bytes aside.

**Cause:** the promotion restored the source at its own path. North had acknowledged the deletion, so the primary was free to reuse the name (I10).

**Fix.** `declare-primary-lost` copies the source below `/reconciled`, with the code that sets entries aside in a rejoin. Its own path stays unknown, and a rejoin gives it the primary's file. The source's dataset is not changed, so sources whose path was used again, once or several times, are now restored too.

**Rejected.**

| Option | Why not |
|---|---|
| Restore the source in place only if the name was not reused | North has the same state whether or not the primary reused it after the last contact |
| Let the primary hold the name until the target has replicated | A writer that reuses names would fail for as long as any identical file is unreplicated or staged |
| Restore the source at the target's path | It leaves a gap in that dataset's prefix, and equal checksums do not prove equal bytes |

**Cost.** The command copies the bytes, and compares them when it is repeated. The deleted source keeps its space until `admin purge --force`. A command line of 0.4.0 still restores in place.

**Tests:** `tests/regressions/test_restored_move_source_serves_stale_bytes.py` and `test_promotion_omits_moved_links_and_reused_paths.py`. `test_moved_file_is_at_neither_path_after_site_loss.py` accepted the file at its source path, which is this bug. It now requires the file below `/reconciled`, and exit status 4 for the source path.
