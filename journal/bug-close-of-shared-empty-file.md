# The close of an empty file that a child had inherited saved nothing

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** a program created an empty marker file, started a child that inherited it, and closed it. `finish` succeeded, and the file was neither under its name nor in `.recovered/`.

**Cause:** a close that is not the last skipped every file without content, to spare a shell's redirection a commit.

**Fix:** a process that has opened the file skips the commit only while it has another descriptor of it.

**Cost:** one commit when a parent closes a child's empty output. If a signal then ends its writer, an empty file appears in `.recovered/`.

**Tests:** `tests/regressions/test_close_of_shared_empty_file_saves_nothing.py`.
