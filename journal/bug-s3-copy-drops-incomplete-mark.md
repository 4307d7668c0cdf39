# An S3 copy dropped the mark `incomplete`

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** after `aws s3 mv` of a killed writer's file, the partial file had no mark, and the marked source was deleted.

**Cause:** CopyObject and UploadPartCopy wrote the source's bytes as any new file.

**Fix:** CopyObject marks its file as the source is marked. A copied part records the mark in its draft, and the completion marks a file whose parts all have it. An upload that adds other bytes, such as an append by s3fs, is a new write and has no mark, as on the mount.

**Cost:** outside staging datasets the copy's event is `recovered` instead of `file`. An immutable destination that already has the bytes keeps its own mark, and [refuses the copy](bug-s3-copy-onto-identical-file-drops-mark.md) if it has none.

**Tests:** `tests/regressions/test_s3_move_drops_incomplete_mark.py`.
