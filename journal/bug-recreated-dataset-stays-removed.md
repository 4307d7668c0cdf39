# North took a re-created dataset for removed, and destroyed its files

**Found by:** an independent test of the two sites, by a model that wrote none of the code. Reading the code led to it; 6,400 random requests through 21 switches and 26 promotions did not.

**Symptom:** a dataset is removed, and a killed upload creates it again without an event. North becomes the primary, purges the deleted file, and hands the role back. New files then became remote-safe, but North could not serve them, and trimmed them after `history_retention`.

**Cause:** the first event of a re-created dataset carries `parent_sequence`, which reopens it at the peer. Every appended event cleared the mark that asks for this, also the replicated purge, which has none.

**Fix:** in format 5 only an event with `parent_sequence` clears the mark, and a dataset that has entries is never trimmed. After a rejoin the marked record can name an event of the parent that was discarded. The rejoin therefore replaces every live dataset whose `parent_sequence` differs from the peer's, not only one of equal length.

**Rejected:** returning the record to the removed state when the purge arrives. Its earlier `parent_sequence` is overwritten, and finding it would scan the history inside one command.

**Cost:** a rejoin also refills a dataset that the promoted site has removed and created again.

**Tests:** `tests/regressions/test_recreated_dataset_stays_removed_after_two_switches.py`, `test_recreated_dataset_stays_removed_after_rejoin.py`.
