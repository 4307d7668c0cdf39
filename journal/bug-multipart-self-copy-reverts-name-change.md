# Open: a multipart copy onto itself reverts a deletion, a new link or a write

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** if the name is deleted or replaced by a symbolic link between the last part and the completion, the completion publishes the old bytes. With a single part that has no range, it also reverts a write. Amazon S3 would publish too, but here such a copy only changes metadata.

**Cause:** `publish_parts` detects only another version of a staged regular file, and only for parts with ranges.

**Attempts:** none. Each part could record the entity tag of its source, if that is the file at the upload's own path and no link.

**Tests:** `tests/regressions/test_multipart_self_copy_reverts_name_change.py`, expected failures.
