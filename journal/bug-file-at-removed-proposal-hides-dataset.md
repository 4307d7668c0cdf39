# A file with the name of a removed proposal hid a dataset

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** a rolled-back primary replaces a proposal by a file, and is lost. `declare-primary-lost` exits with 1, and cannot be repeated after the rejoin. A diverged dataset of that proposal accepts files, but `get -r` of the beamline omits it and exits with 0.

**Cause:** the promotion [renamed only a file at a live dataset's own path](bug-removal-at-rolled-back-primary-hides-dataset.md), and skipped its removed ancestors.

**Fix:** in format 5 it also renames a file or link at an ancestor's path.

**Cost:** up to one lookup for each ancestor of a dataset whose own lookup fails.

**Test:** `tests/regressions/test_file_with_name_of_removed_proposal_hides_dataset.py`.
