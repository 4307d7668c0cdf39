# A copy onto itself in parts replaced a staged file

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** after `aws s3 cp --metadata KEY KEY`, a staged file of 8 MiB or more had lost its mode, owner, extended attributes, hard links and `incomplete` mark.

**Cause:** the completion published the parts as a new file.

**Fix:** if the parts [are the whole present version](bug-s3fs-move-onto-itself.md), it only changes the metadata and discards them. It records the completion after that change, so that a repetition cannot succeed without it.

**Test:** `tests/regressions/test_multipart_self_copy_resets_staged_file.py`.
