# Writing around a slow server without a storm of rewrites

[Sick servers](sick-servers.md) later shortened the timeout below, and replaced its growth with the number of suspects.

## Problem

A row needs all k+m acknowledgements, so one paused server stalls every segment that it is in. A fixed timeout short
enough to keep that stall under 1 s also fires when the client's link or the whole site is overloaded, and then doubles
the load.

## Choice

- The timer starts when half of the chunks have acknowledged, so a server is late only relative to its peers. It is 3/4
  of the failure timeout, or three times the latency of that half if that is more.
- It grows with the number of suspects and with a row's earlier failures.
- A timeout does not cancel the append. The rows are sent again, and the first complete attempt stores them.
- The old segment is sealed only when no row refers to it, so rows that all chunks acknowledged still commit.

A fixed timeout was rejected by reasoning and not built. So was a timeout that follows the peak latency: a persistently
slow server would raise it and never be avoided.

## Measurements

Simulated cluster, 3+3 on 8 servers, failure timeout 500 ms (`tests/simulation/client_write_test.cpp`):

| Case | Result |
|---|---|
| One server of the open segment paused, each of the six in turn | Longest write 0.40 to 0.42 s in five cases, 0.82 s in one |
| The same, killed | 4 to 33 ms |
| Both flash devices of one server take 3 s per operation | 8 files in 0.41 s |
| Client uplink of 1.5 MB/s, 4 s for one file | 6,295,954 bytes sent for 6,291,456 bytes of cells: no rewrite |

Real processes, 10+4 on 16 servers, 14 writers of 2 MiB files, one server stopped for 2.5 s: longest stall 0.86, 0.69
and 1.31 s, with no error or mismatch. The 32 cores had a load average of 98 from other work, so these are upper bounds.

## Batching small rows

Limits of 1, 2 and no limit on small appends in flight were compared with 2 KiB files, 512 writers on 4 threads, three
alternating runs, at a load average near 90:

| Small appends in flight | Files/s | Client CPU µs per file |
|---|---|---|
| 1 | 4,226, 5,512, 5,699 | 66 to 68 |
| **2** | 6,382, 7,426, 7,532 | 59 to 64 |
| No limit (nor on commit requests) | 6,147, 6,253, 6,881 | 58 to 69 |

A limit of 1 was expected to save CPU through larger batches and did not: closed-loop writers already arrive in groups,
because one commit response wakes them all. The rates show only the order of the options.

## The write path as built

Timeouts are for the default `failure_timeout` of 500 ms; those marked † scale with it.

| Step | Class | What happens |
|---|---|---|
| Buffer | `BufferedFileWriter` | Writes of 32 KiB or more are referenced, smaller ones copied. A row is encoded when it is full, evicted, saved or closed |
| Batch | `DatasetAppender` | The rows of all of a dataset's open files share one segment. Small rows that arrive while two small appends are in flight share the next append; nothing waits on a timer |
| Append | `SegmentWriter` | k+m calls, pipelined up to 4 MiB per chunk, or 8 MiB with I/O loops, within the client's [window](append-window.md). A row is stored when all have succeeded |
| Commit | `RowCommitter` | A small file is one mutation. Stored rows go into a draft once there are 8, or after 100 ms |
| Send | `MutationBatcher` | Mutations of one shard share requests, four at a time |

For the mount, a row that has had an unsaved change for 700 ms also stores its changed parts in the draft, in the
background, as up to 32 extents (`RowFragments`). The complete row replaces them. Small files and streams are stored once.

A row stays in memory until its extent is committed. A streaming writer obtains write capability and its next segment
about 200 ms ahead. A segment that is idle for 1 s is released to the dataset's next writer.

Overwriting a row that has left memory reads it back, changes it and stores it again. The old cells stay in their
segment as garbage. That read is retried for `operation_timeout`. If small overwrites are scattered over a file that
exceeds half of the memory budget, each row that they touch is stored again once, as up to 128 extents (tiles). A later
overwrite reads and stores only its tiles: 20 KiB at 10+4.
Truncating below committed rows commits at once.

| Event | Response |
|---|---|
| A server refuses an append, or its connection breaks | The rows go to a new segment at once. The old one is sealed after its stored rows have been committed |
| A server is silent for 50 ms† after half of the chunks have acknowledged | The same, but a late acknowledgement still counts. The timeout is at least three times the latency of that half. It grows with a row's retries, and up to 375 ms† with the lags that more than three servers have shown in 10 s† |
| Timeouts have rewritten over 4% of the client's bytes, or no healthy server is spare | The timeout is 375 ms†, and grows with the rate of timeouts. It is 1.5 s† for a [slow server](../docs/integrity.md#slow-servers) that nothing can replace |
| Fewer than half acknowledge | The timeout is ten times their latency, from 500 ms† to 5 s†, or to three times the last median latency |
| A server fails or times out | It is a suspect for 5 s†, and new segments avoid it. If too few servers remain, the leader probes the suspects and uses the first that answer |
| The shard has sealed the segment | The refused rows are written again |
| Admission control throttles | Writes wait, without a limit |
| The site or beamline is full | `create_file` fails with `kFull`. An open file is retried for 5 s, or for 30 s once it has durable rows |
| The dataset is finished while the file is open | The close fails, and keeps the bytes under `.recovered/`. Callers that still have them turn this off: `put_file`, `put` of a regular file, and S3 |
| No progress for `operation_timeout` | The file fails, and every later call on it returns that error |
