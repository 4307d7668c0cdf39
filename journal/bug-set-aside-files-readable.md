# Other users read recovered and reconciled files of a private directory

Found by an independent test of permissions, by a model that wrote none of the code. A file with mode 0644 below a directory with mode 0700 became readable under `.recovered/` or `/reconciled`.

**Cause.** The file kept its mode, and its new parents have none.

**Fix.** Such a file loses its group and other bits; for a recovered draft, from format 3 on. A private parent was rejected, because it is shared and would exclude the owners.

**Cost.** On the mount, the owner or root must hand these files to others. Files that were set aside earlier keep their modes.

**Tests.** `test_recovered_file_of_private_directory_is_readable_by_others.py` and `test_reconciled_file_of_private_directory_is_readable_by_others.py` in `tests/regressions`.
