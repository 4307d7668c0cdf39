# A sync of an unchanged tree deleted the files with escaped keys

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** `aws s3 sync --delete` deleted the stored files below `beam_5\xb5m`. `rclone sync` renamed `5\xb5m` to `5‛B5m`, or deleted a name with a private-use character, and exited with 0. Release 0.6.0 did neither.

**Cause:** [the listed key](bug-listed-key-does-not-name-its-entry.md) now led to its entry, and still differed from the local name.

**Fix:** [a key with an escape is read-only](s3-key-encoding.md), for every client.

**Cost:** such a sync ends with an error, and S3 clients cannot delete or move these files under their listed keys, or copy a tree with them within the store.

**Test:** `tests/interop/test_s3_key_encoding.py`.
