# A promotion does not restore a moved empty file (open)

**Found by:** an earlier report that had no test; a model then reproduced it.

**Symptom:** after a promotion, an empty file whose move to another dataset had replicated only as the deletion is at neither path, and is not restored automatically.

**Cause:** the search for move targets matches by size and checksum, and omits entries of size 0.

**Left to try:** match empty files by name and links by target. By size and checksum alone, any unreplicated empty file would undo every deletion of one. No attempt was made yet.

**Tests:** `tests/regressions/test_moved_empty_file_is_at_neither_path.py`, expected to fail.
