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
