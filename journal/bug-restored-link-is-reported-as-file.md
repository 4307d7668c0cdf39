# Followers took the restore of a link for that of an empty file

**Found by:** an independent test of the clients, by a model that wrote none of the code, as a lead.

**Symptom:** a link was created outside a key's grant, renamed into it, deleted and restored. `follow --output-directory` exited with 2 at the restore, and never fetched the later files.

**Cause:** readers expected a link's restore event to have its target, but the stored event has none. The mirror read the creation event instead, which this key could not see. The feed and the C library reported a file to every key.

**Fix:** the shard adds the target when a client reads the event. Storing it was rejected, because that leaves existing events as they are. Servers get the stored event, which its digest covers.

**Cost:** one more record is read for the restore of a link or an empty file. In the case above, an earlier version of the command line omits the link instead of stopping.

**Tests:** `tests/regressions/test_follow_omits_restored_link_with_directory_grant.py`.
