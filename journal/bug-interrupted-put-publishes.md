# An interrupted `put` published its file later

Found by an independent test of histories, by a model that wrote none of the code. A `put` that waited for North to release a vacated name was ended by SIGINT, and its file appeared when the WAN returned.

**Cause.** A handler outlives its connection, and the leader submitted the blocked mutation again.

**Fix.** `CallContext` has a flag that the end of the connection sets. The leader submits no mutation of such a call, except further steps of one that has begun. Cancelling the handler was rejected, because it would lose audit records and the second step of a dataset's removal.

**Cost.** None measured.

**Tests.** `tests/regressions/test_interrupted_put_publishes_later.py`.
