# After a rollback, a partial draft took the name of a remote-safe file

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** the primary was restored from a copy in which a file was open and sealed, as after `dd of=FILE`. After `admin reconcile` its path had 0 of 200,000 bytes at both sites, and the closed file was below `/reconciled`. Version 0.6.0 had no sealed drafts.

**Cause:** the end of the lease recovered the draft under its reserved name, also in a dataset that was diverged or not yet compared.

**Fix:** the lease of a sealed draft does not end before the shard's comparison. In a diverged dataset the draft goes to `.recovered/`.

**Rejected on paper:** `.recovered/` also before the comparison would take their names from closed files after a power failure during a WAN cut.

**Cost:** `admin reconcile` still waits up to 60 s for the end of the reservation.

**Test:** `RejoinTest.SealedDraftOfAnOlderCopyDoesNotTakeTheNameOfItsClosedFile`.
