# An unrelated queued descriptor makes a close return before the publication

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** an independent test of the mount's search of socket peers, by a model that wrote none of it.

**Symptom:** a process sends any descriptor to a busy worker, and then writes files. 28 of 30 were absent at another host just after their `close`. An error of the publication would reach no call.

**Cause:** `/proc` has only the number of queued descriptors, so the mount took any for one of this file, and the close for not the last.

**Fix, in part:** before a create, the mount looks for descriptors in the queues of the creator's peers. It registers such a socket with an edge-triggered `epoll`, through `pidfd_getfd`. If no message has arrived by the close, the queue cannot hold the file. Comparing the counts was rejected: if the worker takes one descriptor and the file's is queued, a partial file would be published.

**Not fixed:** a message that arrives in such a queue while the file is open; a creator whose descriptor table has over 256 slots; a peer that the mount may not trace. `MSG_PEEK` returns only the first message with descriptors, unless the mount changes the peer's `SO_PEEK_OFF`, and the mount would then hold descriptors of itself. The other options are [those for a closed socket](bug-descriptor-sent-over-socket.md).

**Cost:** each create takes two more thread switches and a search of the creator's descriptors and those of its peers. That was not measured.

**Tests:** `tests/regressions/test_unrelated_queued_descriptor_delays_publication.py`. `test_descriptor_queued_during_write_delays_publication.py` failed in 0.6.0.
