# A server crashed in a sort whose key depended on the clock

Found by the developers, in [the runs at full size](main-job-at-full-size.md): one server of 0.6.0 ended with SIGSEGV during the cut of its rack, once in the seven cuts of all versions. The kernel's log gave the address, in `std::__unguarded_linear_insert` below `read_from_chunks`.

**Cause**, from that address and the code. The chunks were sorted by `PeerMonitor::is_avoided()`, which reads the clock. When a peer passes its timeout between two comparisons, the order is inconsistent, and the insertion sort runs past the start of the array. In a cut, many peers time out while many shards read their logs.

**Fix.** The set of avoided servers is taken once, before the sort. The other sorts with a computed key were read for the same mistake.

**Test.** None shows it. The simulator's clock stands still within a call, and with real processes the window is microseconds.
