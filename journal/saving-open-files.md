# Keeping the bytes of an open file

## Problems

Three ways to lose the bytes of an open file were reproduced.

1. HDF5 never calls `fsync`, even in `flush()`. Complete rows went into a draft that expires, and incomplete rows stayed in memory, so killing the mount lost 142 flushed frames.
2. `finish` succeeded beside an open file. Its close then failed, the draft could not become an acknowledged one, and the bytes were discarded. `wait` succeeded.
3. Any writer that ended by a signal unpublished the file. `multiprocessing.Pool` ends its idle workers with SIGTERM, which cost 8 of 50 outputs although `fsync` and `close` had succeeded.

## Saving within a second

| Option | Cost | Verdict |
|---|---|---|
| Call `save_draft()` every second | Blocks the writer for a commit and drains a stream's pipeline. The incomplete row is stored whole and read back each time: a row of 2.5 MiB that grows by 1 KiB a second is stored 1,280 times over | Rejected by calculation |
| Store only the appended bytes | HDF5 changes its superblock in every flush, so the first row would still be stored whole each second | Rejected |
| A fixed grid of 32 blocks in a row | A log file stores 40 KiB on average for each line | Rejected by calculation |
| Fragments that follow the changes | Below | Chosen |

Extents need not lie on the row grid, so the shards needed no change. A row that has had an unsaved change for 700 ms stores what changed, in the background, and stays in memory. Appended bytes become a new fragment, which absorbs small predecessors as a binary counter does. A changed fragment is split around the first change, so a header becomes a fragment of 4 KiB. Above 32 fragments the row is stored whole. The fragments of a row are committed in one mutation with the removal of those that they replace, so the draft never has a hole where it had bytes. The complete row finally replaces them all, and a closed file has the same layout as before.

Bytes stored as fragments while one row of 2.5 MiB fills, in multiples of the row (`RowFragments` alone):

| Growth between saves | Appends only | With a header change each time | Whole row each time, calculated |
|---|---|---|---|
| 1 KiB | 5.0 | 9.1 | 1,280 |
| 20 KiB | 3.0 | 3.4 | 64 |
| 500 KiB | 1.0 | 1.2 | 2.9 |

A file that is closed within 700 ms, and a stream that fills a row in that time, store nothing twice; the simulation tests check the stream's count exactly. One writer on a local site of 7 servers with 2+3, alternating three times at a load average near 100, cost the mount 810 to 950 ms of CPU time for 600 files of 2 KiB before and 830 to 930 ms after, and 190 to 210 ms against 180 to 210 ms for a stream of 120 MiB. The rates varied too much with the load to compare.

A fragment that cannot be stored is dropped and tried again. Failing the file, as for a row, would turn a full tier into an error for writers that were only idle. The [next write waits](bug-unsaved-writes-are-not-reported.md) instead.

## `finish`

| Option | Verdict |
|---|---|
| Register every open file at the shard | One more commit for each small file |
| Let `finish` wait a second for drafts to appear | Slows every `finish`, and a delayed client still loses |
| Refuse while acknowledged drafts exist, and keep the bytes of the rest | Chosen |

The shard already counted acknowledged drafts. `finish --aborted` is not refused, because it is what follows a crash. A file without such a draft fails at its close, which first saves it and ends its lease. Ending a lease used to take effect at the leader's next check, up to 5 s later, so a `wait` after the failed close could miss the file; it now takes effect before the response.

The library does not look a name up at the create, so it cannot tell a file that was open at the `finish` from a later one, which must not litter `.recovered/`. The refusal therefore says how long ago the dataset ended, by the shard clock, and the client compares that with the file's age. Both errors of the comparison, the reply's latency and time without a leader, favour keeping the bytes. Sending the age to the shard instead would err the other way.

## Signalled writers

"The creator's normal close publishes" and "a killed sole writer publishes nothing" conflict when a parent waits for a child that wrote everything and was killed. A pool in which one worker happened to take every task looks exactly the same, so the order decides: a close after the writes vouches for them. A sole writer that is killed after writing on beyond its creator's last close, as with `Popen(stdout=f); f.close()`, at first published nothing, and [now marks the file](bug-closed-file-of-signalled-writer.md).
