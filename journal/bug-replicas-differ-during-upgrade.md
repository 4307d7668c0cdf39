# Replicas of a shard differ during a rolling upgrade (open)

**Found by:** `promise_check local --seed 1 --duration 20 --upgrade-from PROGRAM`, once from each earlier version, on a busy machine.

**Symptom:** from 0.1.0 and from 0.2.0, servers of the primary logged that the state of a shard differs from that of another replica. From 0.1.0, the first such line came while half of the servers still ran the old program, and one shard changed its replicas several times a second. The check found no wrong answer and no missing file, but none of the three runs is a complete upgrade test.

**Cause:** not traced. A change of the state machine may lack its format gate. Whether an upgrade to 0.3.0 shows it too is not known.

**Left to try:** dump the stores of an old and a new replica at one position, and compare their keys. The check also waits for the migration of a format 1 store, so from 0.2.0 and 0.3.0 it times out after the primary's upgrade.

**Test:** none yet.
