# `get -r` of a changed link published a temporary name on the mount

**Found by:** a review of the code by a model.

**Symptom:** if the target on a mount had another link of the same name, the command failed, as it must, and the dataset also got the events of a `.paldera-*.partial` link.

**Cause:** a link is replaced by a rename from a temporary name, and the mount publishes a link at once.

**Fix:** in a write-once directory the command fails with `EPERM` before it creates anything.

**Wrong guess:** that `follow --output-directory` can leave such a link. It moves any other entry of the name to `.paldera-superseded` first, and a free name needs no temporary one.

**Test:** `tests/regressions/test_get_of_changed_link_publishes_temporary_name.py`.
