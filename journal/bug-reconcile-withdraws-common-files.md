# A reconciliation withdraws files that both sites had

**Found by:** a review of the code and the journal, by a model.

**Symptom:** `admin reconcile` returns, and the primary is lost before North has replicated the dataset again. The promoted North lacks files that had been remote-safe in both histories. The primary does report them as not remote-safe meanwhile.

**Cause:** North [discards the dataset's whole history](site-rollback.md#reconciling), and keeps the bytes of common files only for reuse by the events that it fetches next.

**Not fixed.** Left to try: fetch the primary's history beside the discarded one, and exchange them when it has passed their last common event; or let a promotion return to the discarded history. Both change the state machine's format, and neither was built.

**Tests:** `tests/regressions/test_reconcile_withdraws_remote_safe_files.py`, expected to fail.
