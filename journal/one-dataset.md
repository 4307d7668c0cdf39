# One dataset at full rate

## Problem

A dataset has one leader at each site. North's replicated about 7,000 small files/s, copied every file above 32 MiB itself, and
reached 4.9 GB/s from disk in `backlog_benchmark`, where the links carry 25.

The real clusters below have 7 servers at 2+3 for each site, on a shared 32-core machine at a load average of 27 to 130. Their
rates are therefore low and uneven, and the CPU time of the leader's thread is the better figure.
`tools/measure_one_dataset.py closes` and `replication` print both. 40,000 files/s allow the leader 25 µs for each.

## Small files

Each file cost North's leader a draft: a mutation, its stored outcome, and four key changes beside the three of the file itself.
The location of its segment, which is larger than all its other metadata, was also copied and parsed on every hop.

| Option | Result |
|---|---|
| Publish extents without any draft | Not built: the worker's segment can be sealed below them |
| One sparse draft for a batch, from which each event takes its range | Not built: every extent and its marker would still be written, erased and written again |
| A draft with only the last extent of each segment | Not built: compaction would take the segment for empty, move that extent and free the others |
| A reservation: one draft counts a batch's ranges as live, without naming rows | Adopted. Publication checks the extents as a close does, so a lost reservation costs a copy and never a wrong file |
| A mutation that publishes a run of events | Not built: a command already holds 256 mutations, and the cost was in the keys |

Each response and batch now carries a location once. The changes were not measured apart, except that only this one affects the primary.
Backlogs of 100,000 to 150,000 files of 2 KiB, with the insert hint of the next section:

| For each file | Before, four runs | After, four runs |
|---|---|---|
| North's leader, µs | 100, 102, 104, 109 | 48, 52, 53, 54 |
| All of North, µs | 427, 440, 467, 473 | 199, 209, 213, 216 |
| The primary's leader, µs | 34, 34, 34, 36 | 13, 14, 15, 15 |
| Files/s | 4,600, 6,000, 7,100, 7,800 | 8,500, 11,400, 14,200, 15,700 |

That misses 25 µs. With two sites on one machine, the leader's thread is also a chunk server's. In its profile, applying
commands is 37%, of which the store is two thirds. The rest is spread over allocation and five passes through protobuf, because the
replicator reaches its own shard by RPC.

## Closes

Inserting into RocksDB's memtable was the largest item: it searched from the top for each key of a sorted batch.
`memtable_insert_hint_per_batch` needs `unordered_write`, which is harmless with one writer. A hint for each key prefix was not
tried, because a range deletion would share it. The leader went from 36.5, 38.9, 36.2 and 29.5 µs to 28.3 and 26.9 µs; only the
last of each were run back to back, so the gain is between a tenth and a quarter.

At a load average of 27, one dataset closed 38,400 files/s from 2,048 writers, and 20,000 files/s had a p99 of 17 ms (one run of
3 s each). 50,000 needs 20 µs. The memtable is still 26% of the thread and the digest tree 14%, so writing both on another loop,
behind an overlay for reads, would give it. [The memtable has since moved](#the-leaders-thread).

## The leader's thread

| Change | Share of the leader's thread, from profiles |
|---|---|
| A worker thread writes batches of 256 keys or more, and reads see them through an overlay | The memtable fell from 23% at the primary and 14% at North to between 4% and 9% at North |
| Up to four such batches wait, because one turn of the loop commits several | From 9% to under 2% |
| A batch of mutations, its operations, outcomes and response share one arena; so does a batch for a copy worker | Not measured apart. Allocation is still 13% |
| A busy dataset fetches and publishes 2,048 events at once instead of 512 | Not measured apart. In virtual time 30,000 files replicate at 380,000 files/s, so no window limits the rate |

The first background task removed its batch from the store when it finished. At shutdown another thread destroys the store, so the task now shares only the batches.

Backlogs of 100,000 to 120,000 files of 2 KiB on 2 x 7 servers. Each pair ran at the same time, at a load average of 90 to 113, where no thread gets a whole core:

| Pair | North's leader, µs for each file | Files/s |
|---|---|---|
| 0.1.0; all but the queue of four | 112; 43 | 5,500; 15,100 |
| Before this section; all but the queue of four | 49; 37 | 8,300; 11,700 |
| Without; with the queue of four, twice | 42; 43 and 47; 45 | 11,200; 12,300 and 10,100; 11,200 |

40,000 files/s need 25 µs, which these runs do not show. The profile is now flat: the state machine 15%, the digest tree 8%, allocation
19%, and the rest mostly the replicator's messages. Its own loop for the replicator would roughly halve the thread's work, and was not built.

On 16 servers, the primary's busiest thread needed 23 and 21 µs for each close at load averages of 80 and 60, against 28 and 27 in 0.1.0 at the same time.
On 7 servers it needed 16 µs, at 20,500 files/s and a load average of 115. That is within the 20 µs that 50,000 files/s allow, but neither that rate nor the p99 at 20,000 could be measured.

With 56 writers of 2 MiB files, one dataset reached 1.64 and 1.59 GB/s and 14 datasets 1.26 and 1.18, alternately, at a load average of 100. Their CPU time
for each GB was 3.6 and 4.0 s against 3.7 and 4.3. That shows no extra cost of one dataset, but not its limit on a quiet machine.

## Overlapping the steps of a close

A close sends its cells and waits for their sync (A), calls the leader (B), and the leader appends to the log and waits for that sync (C).

| Overlap | Why it was not built |
|---|---|
| C with A, publishing at once | A crash of the writer leaves a visible file whose cells never arrived, which breaks I2 and promise 2 |
| C with A as an intent, which a second record confirms | The acknowledgement must follow that record, so two syncs stay in series |
| C with A as an intent, confirmed only in the leader's memory | After a takeover, the order of the confirmations is lost, and with it the acknowledged sequence numbers and the winner of a name. Numbering the intents instead makes each close wait for every earlier writer's cells, because sequence numbers have no gaps. A new leader would also have to probe k+m chunks for each intent, and with one server down it cannot tell an acknowledged row from one that lacks a cell. It must then publish both, the second against I2 |
| B with A | The leader must wait for the confirmation of the cells, which takes the same hop |

Any overlap saves at most B and C, which are the whole close of an empty file. With one writer on tmpfs at a load average of 57, the median was
0.55, 0.36 and 0.52 ms for an empty file, and 2.2, 3.0 and 3.3 ms for 2 KiB, which waits for the slowest of 14 servers. So the bound is 12 to 25% there, and half
where syncs dominate. The rate would not change, because closes are pipelined.

## Bytes in flight, and large files

22.5 GB/s times the wait for the slowest of ten disks is several GB, and delegated transfers were charged to the leader's 256 MiB.
They now use the worker's memory, and a dataset may read 100 segments. A large file is cut into parts, which are concatenated as those of
a multipart upload. The model gained the real choice of workers. GB/s, in runs of 10 to 30 virtual seconds:

| Step | One dataset | 14 datasets, 30% client load | 200 datasets, 30% client load |
|---|---|---|---|
| Before | 4.9 | 13.1 | 23.0 |
| Workers' memory of 128 MiB, 100 segments | | 20.4 | 18.3 |
| 256 MiB | 22.8 (20.5 with 64 segments) | 22.7 | 17.2 |
| A dataset with less than ten turns is still charged to its leader | 25.0 | 22.3 | 23.4 |
| 24 MiB in flight for each segment instead of 16, seeds 1 to 3 | 25.0, 25.0, 24.9 | 22.7, 22.2, 22.8 | 22.8 |

- The leader's memory had a second job that was not written down: it bounded the read-ahead blocks of the whole primary site. Without
  it, 200 datasets overflowed the caches, and the mean disk read fell from 8.4 to 3.7 MB.
- 30 datasets under 30% client load still overflow them, and reach 20.0 GB/s against 19.8 before.
- One dataset of 1 GB files went from 3.5 to 24.8 GB/s. 2,000 datasets, also with 16 writers each, stay at 25.0.
- The model has no CPU. At 2 MB a file, 22.5 GB/s is 11,000 files/s, which the leader now publishes.
- On the real cluster, 16 files of 80 MB took the busiest thread 0.18 and 0.19 s each against 0.25 and 0.25. The rates of 0.17 to
  0.61 GB/s overlapped and show nothing. In simulation, where each host moves 1 GB/s, 300 MiB take 0.66 s; one server needs 0.92.

## Followers

Every event woke all followers of its dataset at once, and each answer made the follower ask again, so the leader answered as often
as it could. It now spaces the answers, which bounds their rate and puts more events into each.

`paldera bench followers --primary-only` with 1,000 followers and 5,000 files/s, two rounds of 3 s each at a load average of 60:

| p99, ms | Closes alone | With followers | Notification |
|---|---|---|---|
| Before | 209, 135 | 599, 970 | 607, 1,322 |
| Spaced | 138, 110 | 225, 120 | 230, 131 |

The ratio fell from 2.9 and 7.2 to 1.6 and 1.1. The target is 1.2, and these runs are too disturbed to decide it. A cache of recent
events was not built: each response still reads the store.

`tools/measure_one_dataset.py followers --datasets 14` gives the clients their own cores. At a load average of 55 to 60, p99 went from 49 to 151 ms in
one run and from 23 to 29 ms in another, so the target is still unconfirmed. With all 1,000 followers on one dataset, which is 5 million events/s,
the followers fell behind and closes took 7 s in three runs. The busiest server thread was about 20% busy on average, and the benchmark's writer shares a process with
the followers. The cause was not traced.

## Replication as built

The replicator has no durable state of its own: after a restart or a change of leader it [compares the sites](../docs/replication.md#a-site-that-was-rolled-back), and starts again from step 1. Its memory does not depend on the backlog. A server holds at most 256 MiB of data in transfer, and as much for other servers. It works on at most 64 datasets for each shard, with 2,304 events each, 6,144 more while it is [busy](#replication-as-built), 4,096 more for its first [disk permit](reading-a-backlog-from-disk.md#permits-as-built) and 2,048 for each further one. Further datasets take permits.

A new dataset waits for the event that made its directory, and the removal of that directory waits for the dataset's last event. A dataset that waits is not among the 64, and the one that it waits for goes next.

Once a dataset has 16 MiB or 256 files in transfer, its leader hands further transfers to other servers at North: 4 MiB to each until all are in use. If a server fails or takes 30 s, the leader repeats those transfers itself and avoids that server for 10 s.

| File | The other server | The leader publishes |
|---|---|---|
| At most one row | Stores up to 128 such files, and [reserves](../docs/metadata.md#namespace) their rows with one mutation | The file's extent |
| One transfer, which is a quarter of the dataset's window and at most 32 MiB | Writes a draft | The draft |
| Larger | Writes one transfer of at least 8 MiB as a draft | Up to 8,193 such parts, once their checksums combine to the file's |

The transfers of a file above 256 GiB are up to 1/8,192 of it. Until every server at North has format 2, each file has one draft, and the leader copies the large ones. [Earlier measurements](earlier-measurements.md#replication) has the rates.
