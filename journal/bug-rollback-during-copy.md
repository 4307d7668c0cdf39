# North published a file without bytes after a rollback of the primary

Predicted by a model that read the code, and then reproduced by an independent test. The file became remote-safe when the newer primary was put back.

**Cause.** After a failed copy, the replicator took the primary's "not found" for a purge.

**Fix.** `handle_failed_copy` first checks that the primary still has an event of the same digest.

**Cost.** One call after a failed copy.

**Tests.** `test_rollback_during_copy_makes_lost_file_remote_safe.py` in `tests/regressions`, and `SiteHistoryTest.RolledBackPrimaryLacksAnEventThatIsBeingCopied`.
