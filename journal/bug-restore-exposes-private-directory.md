# `restore -r` exposed the files of a private directory

Found by an independent test of the clients, by a model that wrote none of the code. After `rm -r` and `restore -r` of a directory with mode 0700, other users read its files.

**Cause.** A restore made the missing parents without attributes, so they inherited them.

**Fix.** In format 3, the removal or rename of a directory records its mode and owner by path, also for a dataset's entry and at the replica. A restore makes the parents with them. Restricting the restored files instead was rejected, because it would change the modes of every restored tree.

**Cost.** One key for each removed directory that has a mode or an owner, until its dataset's history is trimmed.

**Remaining.** Directories that were removed before format 3, those below a renamed one, and those whose parent dataset has been trimmed return without attributes.

**Tests.** `tests/regressions/test_restore_exposes_file_of_private_directory.py`; `src/metadata/state/removed_directories_test.cpp`.
