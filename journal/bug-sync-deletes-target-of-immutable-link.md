# `aws s3 sync --delete` deleted the target of a link that it could not replace

**Found by:** an independent test of [opaque objects](s3-links-and-directories.md), by a model that wrote none of the code.

**Symptom:** the source has the file `best`, and an immutable dataset has `frame` and the link `best` to it. The upload fails, `frame` is deleted, and the store has the bytes under neither name.

**Cause:** a listing recorded no alias whose target it included, because `s5cmd rm` lists alike and must be able to delete both.

**Fix:** the aws cli names its command, so its `sync` records such an alias if the link is immutable. s5cmd stays affected.

**Cost:** a sync that deletes both the link and its target can need a second run, and one that excludes the link cannot delete its target.

**Tests:** `test_sync_deletes_target_of_immutable_link` and, expected to fail, `test_s5cmd_sync_deletes_target_of_immutable_link`.
