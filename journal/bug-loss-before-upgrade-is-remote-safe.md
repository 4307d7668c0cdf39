# A file recorded as lost before format 6 is remote-safe after a switch

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** after the upgrade and a switch, the new primary calls the file remote-safe, but its replica cannot return it.

**Cause:** [the listing of lost files](bug-lost-file-is-remote-safe-after-switch.md) happens when the loss is recorded, and only in format 6.

**Open:** a fix needs a logged command that lists the earlier losses after the upgrade. There was no time to attempt it. Write such files again before a switch.

**Test:** `tests/regressions/test_loss_before_upgrade_is_remote_safe_after_switch.py` is expected to fail.
