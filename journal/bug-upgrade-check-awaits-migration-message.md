# The upgrade check reported two violations that were not this version's

**Found by:** `promise_check local --seed 2 --upgrade-from OLD --upgrade-faults` with version 0.1.0 as `OLD`, on a loaded machine.

**A missing log line.** The check waits until every upgraded server has logged the migration of its store. One that had been killed 20 s after its first start never did, so the run ended before the primary's upgrade. That store had format 2 in all five shards, and the same positions and digests as another replica's in the four that they shared. The probable cause is that version 0.1.0 had flushed no position before the kill, which leaves nothing to migrate. Five short runs with an early kill did not reproduce that. The check is unchanged.

**A false "remote-safe".** The primary, still at version 0.1.0, listed a renamed file as remote-safe before North had the rename. A rename during a WAN cut reproduces that with 0.1.0, and not with this version. The check applies today's rule to the old program too.
