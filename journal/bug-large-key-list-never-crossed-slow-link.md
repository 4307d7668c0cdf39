# A large key list never crossed a slow link

**Found by** an independent test, by a model that wrote none of the code. Version 0.6.0 has the bug too.

**How it showed.** With 600 keys of 200 grants at 1 MB/s, a new key did not work at North after 40 s, and a key that was revoked during a cut still worked there 75 s after it.

**Cause.** Every change transferred the whole list under one timeout of 10 s, and stored nothing before the end.

**Fix.** `KeyCopier` sends the digests of 128 ranges of access keys, and gets only the ranges that differ: first their revoked keys, then all. Each page has its own timeout and is stored at once. Pages start at 32 KiB and double while they are fast. Buckets by hash would need a stored cursor, because a sorted listing completes none of them before its end. A cursor by revision would be wrong after a rollback of either site.

**Cost.** Two calls of 1 KiB every 2 s instead of one small call. The link must carry one page, at most 96 KiB at first, in 30 s. A peer below format 7 still sends its whole list.

**Test.** `KeyCopyTest.LargeKeyListCrossesASlowLinkAfterTheRevocations`.

**Wrong guess.** With pages that doubled up to 7.5 s, 105 of 201 keys arrived in 60 s: the client repeats a call after 2 s. The threshold is 0.75 s.
