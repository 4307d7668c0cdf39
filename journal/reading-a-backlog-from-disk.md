# Reading a backlog from disk

## Problem

A 2 MB file is ten cells of 200 kB on ten disks: 8 ms of seek for 1 ms of transfer. File by file, 25 GB/s needs more
than the time of all 960 disks.

## Choice

Read-ahead in the chunk store, for replication reads only. The replicator keeps its one read path, by file and in event
order. The alternative, a replicator that fetches segments and cuts files out of them, needs 80 MB at North for each
dataset and a second read path with its own verification and decoding. It was not built.

## Steps

Figures are GB/s from `backlog_benchmark`, one run each of 15 or 20 virtual seconds: 2,000 datasets of 2 MB files, every
disk draining at 41 MB/s and spending 10% of its time on client reads.

| Step | 2,000 datasets | With 4 writers each | 14 datasets |
|---|---|---|---|
| File by file | 8.4 | | |
| Blocks of 8 MiB, at most 128 on a server | 16.4 | | |
| Each server at North reads 4 datasets at a time | 13.3 | 9.9 | 3.4 |
| Drain and replication alternate every 100 ms, not every slice | 24.9 | 12.9 | 8.6 |
| A dataset takes a turn for each segment that it interleaves | 24.9 | 25.2 | 8.6 |

- With blocks alone, 2,000 datasets need 500 blocks on a server. Most reads missed, the mean disk read was 0.6 MB and the
  disks were 92% busy. Replacing blocks in use would have been worse, so a full cache reads directly.
- The rotation first made things slower, although the disks were now 62% busy. The wrong guess was that a block is one
  seek. The scheduler gave drain every second slice, so a block took eight seeks and eight writes. Turns fixed that, and
  also raised file-by-file reads from 8.4 to 11.6 GB/s.
- With the scheduler fixed, 2,000 datasets reach 25.0 GB/s without the rotation too, reading 1.35 times the bytes. It stays
  because 10,000 datasets get 13.5 GB/s without it and 24.9 with it, and four writers 13.1 against 25.0.
- Eight turns for each server instead of four raise the rate under 30% client load from 16.4 to 21.6 GB/s, but four writers
  then overflow the cache and fall from 25.0 to 17.2. Four stays. Eight would need a cache of 2 GiB, which was not tried.
- Several writers of one dataset fill their own segments, and their files alternate. Four writers need four times the
  blocks, which overflowed the cache again. `DiskTurn` measures the reuse distance of segments and takes that many permits.
- Prefetching the next block gained nothing with 14 datasets (8.55 to 8.63 GB/s, in the same run as the last step) and was
  removed. A dataset waits for the slowest of its ten disks, not for the round trip. Going faster would take several
  segments of one dataset at a time, and so gigabytes of reordering at North.

## Several segments of one dataset

Three cases still missed 22.5 GB/s, and 14 datasets is the campus's natural one. The last remark above was wrong: drafts are
durable and invisible, so copying out of order needs no memory for bytes, only for events. `TransferScheduler` replaced
`DiskTurn`. It groups a dataset's files by segment, and the model now runs it instead of a copy of its loop. Runs of 10 to 30
virtual seconds:

| Step | 14 datasets, seeds 1 to 3 | 16 writers | 30% client load | 200 datasets, 30% client load |
|---|---|---|---|---|
| Before | 8.9 | 12.3 | 16.4 | |
| Segment by segment; ten turns for each server, six for a dataset | 23.6 | 16.0 | 24.8 (15 s) | |
| Blocks that were read to their end leave a full cache first | 23.3, 19.3, 22.0 | 25.0 | 23.1 (30 s) | |
| 20 extra turns, ten for a dataset, 16 MiB in flight for each instead of 32 | 25.0, 24.3, 25.0 | | | 19.2 |
| A dataset's turns are bounded by its share of the links | 25.0, 24.6, 25.0 | 25.0 | 23.1 | 22.1 |

- A run of one segment starts and ends inside blocks. Those were never read whole, stayed for 2 s and filled the cache.
- Seed 1 alone would have hidden the second problem: datasets that hash to one server shared its ten turns.
- The extra turns then overflowed the primary's caches with 200 datasets, so the bound had to be one for the whole site.
- 14 datasets under 30% client load reach only 13.2 GB/s. A segment waits for the slowest of ten disks that are 77% busy, and a
  server's 256 MiB in flight allow no more segments, until [other servers' memory](one-dataset.md#bytes-in-flight-and-large-files) is used.
- The model has no CPU. One dataset at 1.8 GB/s also needs [other servers to copy it](replication-throughput.md).

## Permits as built

Once a backlog has left flash, the primary's servers read it in blocks of 8 MiB for each chunk ([chunk store](device-layout.md#disk-scheduling)). North then copies a dataset segment by segment instead of in event order, which also separates the files of interleaved writers.

So that the blocks fit into the primary's memory, each segment that is being read needs a permit. A North server has ten permits for the first segments of its datasets, and 100 for further ones. A dataset reads up to 100 segments while they wait for their disks, within its share of ten for each server of the primary. If another dataset waits for a permit, it gives its permits up after two segments' bytes and the events that it has fetched. A dataset that has priority reads one segment without a permit.
