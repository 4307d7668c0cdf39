# A multipart copy onto itself reverted a deletion, a new link or a write

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** if the name was deleted or replaced by a symbolic link between the last part and the completion, the completion published the old bytes. With a single part that had no range, it also reverted a write. Amazon S3 would publish too, but here such a copy only changes metadata.

**Cause:** the completion detected only another version of a staged regular file, and only for parts with ranges.

**Fix:** a part records the entity tag of its source if that is the file at the upload's own path. The completion is 409 if the name is absent, or if its staged entry is no longer that file.

**Limits:** an upload that adds other bytes is a new write, and replaces the file. [A write between the check and the publication](bug-multipart-self-copy-reverts-concurrent-write.md) was fixed later.

**Tests:** `tests/regressions/test_multipart_self_copy_reverts_name_change.py`.
