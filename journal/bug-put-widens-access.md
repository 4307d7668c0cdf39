# `put` gave a private file to another group

**Found by:** an independent test by a model.

**Symptom:** after `put -r`, a file of mode 0640 belonged to the group of the target directory, which could not read the source.

**Cause:** `put` stored the mode without the owner, and such an entry inherits the owner of its directory.

**Fix:** only an entry that everybody may read is stored without its owner, and then without a write permission that only its group had. The group bits of a file with an access control list are its mask, so they are reduced to what the list grants.

**Not chosen:** always storing the owner. A `chown` of a proposal would then no longer give a group its detector's files.

**Tests:** `tests/regressions/test_put_gives_private_file_to_other_group.py` and `FileAttributesTest`.
