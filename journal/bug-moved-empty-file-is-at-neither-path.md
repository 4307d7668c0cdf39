# A promotion does not restore a moved empty file or link

**Found by:** an earlier report that had no test; a model then reproduced it.

**Symptom:** after a promotion, an empty file or a link whose move to another dataset had replicated only as the deletion was at neither path, and was not restored automatically.

**Cause:** the search for move targets matched by size and checksum, and omitted entries of size 0.

**Fix.** Those entries match by the checksum of their base name, in the search at the primary and in North's history. Both sites need this version; an older primary finds no such copy. A link's target is not compared, because its deletion event does not have it.

**Gaps of the first fix,** found by an independent test of it, by a model that wrote none of it. rsync closes a temporary name and renames it, so renames now match too. Of two links with one name, the first to arrive counted as the copy of both; a source with two matches is now always restored. A rename at first matched even if the same purge covered its file, so two such files held each other back (`test_rename_of_deleted_empty_file_blocks_purge.py`).

**Rejected.** By size and checksum alone, any unreplicated or staged empty file would hold back the purge of every deleted one, and a promotion would restore them all. An empty file or link that is moved to another name therefore counts as deleted: the promotion's report lists it, and `paldera restore` brings it back.

**Cost.** Deletions of empty files and links now cause a search too. Their purges wait while an empty file or link of the same name is unreplicated in another dataset, or staged.

**Tests:** `tests/regressions/test_moved_empty_file_is_at_neither_path.py`, `test_empty_file_moved_by_rsync_is_at_neither_path.py`, `test_link_of_same_name_hides_lost_move.py` and `test_promotion_omits_moved_links_and_reused_paths.py`.
