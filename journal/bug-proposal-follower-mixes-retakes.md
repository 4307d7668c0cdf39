# A proposal follower printed a retake's files and then moved them away

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. Most of them were missing when their lines were read.

**Cause.** It followed the dataset past its removal before it applied the removal of the directory.

**Fix.** A dataset whose `parent_sequence` is newer than the parent's last applied entry waits, and a removed one is read only up to the removal's `child_sequence`. Stopping at the dataset's own removal event, as first proposed, would wait for ever after the parent's history is trimmed.

**Tests.** `tests/regressions/test_follow_proposal_removes_files_after_printing_them.py`.
