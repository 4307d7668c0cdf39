# A reconciliation exposed a staged file that it displaced

**Found by:** an independent test of a change to `admin reconcile`, by a model that wrote none of it.

**Symptom:** a staged 0644 file in a 0700 directory became `replaced-by-reconcile.N` in the dataset's root, where other users could read it.

**Cause:** files that a merge stores under another path are restricted to their owners, but a displaced one is renamed, and kept its mode. Letting directories displace files too had widened the bug.

**Fix:** a file that leaves a subdirectory moves into a new directory of mode 0700. Restricting the file itself [also changed its hard links](bug-reconcile-changes-mode-of-finished-hard-link.md).

**Tests:** `tests/regressions/test_reconcile_exposes_displaced_private_file.py`.
