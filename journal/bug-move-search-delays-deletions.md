# The search for moves delays the replication of deletions (open)

**Found by:** an independent test of the restoration of moved files, by a model that wrote none of it.

**Symptom:** with 1,000,000 staged files in another beamline, a `put` just after `rm` of the same name failed 10 of 10 times on an idle WAN. With 250,000 it took 0.6 s instead of 0.1 s. The error is explicit, and nothing is lost.

**Cause:** before North applies a deletion, it has the primary search all staged files and the whole backlog for a copy. The name is released only afterwards.

**Left to try:** index those files by size and checksum, or search after the acknowledgement. No attempt was made yet. The search stays, because without it a moved file can be at neither path after a site loss.

**Tests:** none in the repository, because the reproduction needs a million files.
