# A reconciliation set aside files whose paths were free

**Found by:** an independent test of role changes and rollbacks, by a model that wrote none of the code.

**Symptom:** a dataset is finished, removed and written again. After a rollback of the primary, `admin reconcile` stores North's later files below `/reconciled`, and their own paths are "not found".

**Cause:** the divergence withdraws every acknowledgement, so the event that ended the old dataset's seal was pending again, and each new name waited for it. The merge took that refusal for a name conflict. Vacated names and staging datasets had the same fault.

**Fix:** in format 5 a server's write into a diverged dataset waits for no such event. The wait keeps North from answering with an old binding, and North answers no read of that dataset until it has the primary's history.

**Test:** `tests/regressions/test_reconcile_sets_aside_files_of_retaken_dataset.py`.
