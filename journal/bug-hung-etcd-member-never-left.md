# A server never left a hung etcd member

A test of etcd's recovery failed in 3 of 39 runs under load, and an independent test, by a model that wrote none of the code, traced it. Servers stayed down beside a healthy quorum.

**Cause.** The client searches for another member after three times the last latency, but only the waiting caller started that search. After one reply slower than 0.67 s, the supervisor's calls timed out first, and only another reply would have lowered the latency.

**Fix.** A failed attempt at the current member starts the search, whether or not its caller still waits. An attempt times out after 3 s. Starting a search at every caller's deadline would also work, but a short deadline says nothing about the member, and searches multiply the requests to an overloaded etcd.

**Cost.** None while the member answers within 3 s.

**Test.** `EtcdClientFailoverTest.LeavesHungMemberAfterReplyWithAnyLatency`, in virtual time. Without the fix it fails at latencies of 0.7, 1 and 10 s, and passes at 1 and 300 ms.
