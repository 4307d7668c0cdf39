# Replicas of a shard differed during a rolling upgrade

**Found by:** `promise_check local --seed 1 --duration 20 --upgrade-from PROGRAM`, from 0.1.0 and 0.2.0.

**Symptom:** servers logged that the state of a shard differs from that of another replica. An outvoted replica is discarded and seeded again, so a shard had less protection meanwhile. No answer was wrong.

**Cause:** a shard stores the outcome of a request for its retries, with the text of its error. Version 0.4.0 appended five words to the refusal of an extent in a sealed segment, and gated only the new condition on format 4. A rolling restart seals segments, so it provokes that refusal.

**Wrong guess:** an upgrade from 0.3.0 happened not to show it, so the changes of 0.3.0 were read for a missing gate. They have none. Programs that logged each entry's writes gave the answer in one run: 24 of 28,353 entries differed, and the first difference of each key was in this text.

**Fix:** the earlier text before format 4. A site that has 0.4.0 on only some servers, and changes to this version from there, can still log the difference.

**Search for others:** each released program's simulator and metadata tests were patched to hand every command to the new state machine in a second process, which read the old one's state through a socket. The writes of both were compared. This found the same text. With the fix, 139,000 commands of format 1, 223,000 of format 2, 236,000 of format 3 and 200,000 of format 4 showed no stored difference. In format 1, responses that are not stored differ.

**Tests:** `ReleasedFormatTest.StoredRefusalOfASealedSegmentKeepsItsText`. The promise check no longer waits for a migration that only a store of 0.1.0 needs.
