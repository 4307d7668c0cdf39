# `admin purge` of version 0.1.0 purges the source of a move

**Found by:** a review of the code, by a model, as a lead.

**Symptom:** at an upgraded site, the old command line purged a deleted file whose copy in another dataset had not replicated.

**Cause:** the command line makes that check, and the one for suspended purges. Version 0.1.0 has neither.

**Fix:** a site of format 2 or later that has a replica, or has lost its primary, refuses purges from a client of format 1.

**Cost:** that command needs a newer program there.

**Superseded.** The handshake now [refuses such a program](oldest-supported-program.md), which replaces this check and its tests.
