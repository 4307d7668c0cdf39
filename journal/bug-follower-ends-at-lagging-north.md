# A follower at North ended although the primary had later events

**Found by:** an independent test of the gateway, by a model that wrote none of the code.

**Symptom:** during a WAN cut, `follow` of a dataset that was removed and written again exited with 3. A follower that moved to North with the id of a deletion in a finished dataset was told that the history was replaced.

**Cause:** the three followers ended at any state but "open", from North's own record.

**Fix:** before either verdict, a follower at a replica asks whether the site has all of the primary's events, and for a removal also whether the primary has the name. It waits if not, and while the primary is unreachable (`src/client/dataset_end.h`). "Finished" and "aborted" still need no primary, because no later event revokes them.

**Cost:** during a cut, the follower of a removed dataset waits at North, with one check a second.

**Test:** `tests/regressions/test_follower_ends_at_lagging_north.py`.
