# A self-copy in parts put a staged file's earlier bytes back

**Found by:** an independent test of the last fixes, by a model that wrote none of the code.

**Symptom:** a writer changed and closed a staged file between the UploadPartCopy of that file onto itself and the completion, which then undid the write. So did the repetition of a completion that had been 409 while the file was open; that refusal was new.

**Cause:** the completion kept the file only if its entity tag was still the source's, and otherwise published the parts.

**Fix:** it is 409 if the staged file has another tag, or if the parts are ranges of different versions. The first attempt lacked the second check, and the same test then got a mix of two versions.

**Cost:** the client must start its change of metadata again.

**Tests:** `tests/regressions/test_multipart_self_copy_reverts_closed_write.py`, `test_self_copy_across_write_mixes_versions.py`.
