# Restores and closes exposed files whose directories had been replaced

**Found by:** independent tests and reviews of earlier fixes, by models that wrote none of them.

**Symptom:** a file of a private directory became readable by other users, or passed to another owner, after that directory had been removed twice, made again by a user, or given another owner.

**Cause:** the mode and owner of a removed directory were recorded by path.

**Fix:** format 7 [names the directories by id](directory-protection-by-id.md).

**Tests:** `ReplacedAncestorTest`, `FormerAncestorsTest`, and in `tests/regressions`: `test_restore_into_recreated_directory_exposes_private_file.py`, `test_second_removal_makes_restore_expose_private_file.py`, `test_restore_gives_directory_to_former_owner.py` and `test_recreated_directory_exposes_private_file.py`.
