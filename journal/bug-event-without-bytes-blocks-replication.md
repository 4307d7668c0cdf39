# Purged and lost files held replication back permanently

Found by an independent test of the two sites, by a model that wrote none of the code. North waited for an unreadable file that had been purged, which `record-lost` cannot name. A new site waited for a file whose bytes its primary had never had.

**Cause.** After a failed copy, the replicator recognized only "not found" and a lost mark. A server can still open a purged file, and a file without content gives `kDataLoss`.

**Fix.** Both now count as having no bytes. After a transient error a purged file gets a second attempt first.

**Cost.** One more request after each failed copy.

**Tests.** `test_purged_unreadable_file_blocks_replication.py` and `test_lost_file_blocks_filling_new_site.py` in `tests/regressions`.
