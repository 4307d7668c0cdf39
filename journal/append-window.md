# A window for a client's appends

**Problem.** A client sent up to a quarter of its memory budget at once. On a [slow uplink](bug-slow-uplink-fails-writes.md), its own queue then looked like silent servers.

| Option | Result |
|---|---|
| Longer timeouts | Not built. Every fault would stall for longer, and a slower link still fails |
| The window of remote writes, `WanWindow` | Not built. It is acquired before admission, so throttling would count as latency, and one throttled beamline would block the others |
| One window for all threads of a mount | Not built. It needs notifications between loops on the hot path. With the timeouts below, eight clients with a window each shared a link of 1.6 MB/s within 20% of its rate |
| **One window for each client, acquired after the grant** | Chosen |

## As built

- `AppendWindow` bounds the unacknowledged bytes of appends, parity and repetitions included. It starts at one full row, which is also its minimum.
- It doubles in each round trip while it is at least half used and the appends' *median* latency is below `failure_timeout`. It halves while that exceeds twice the timeout. A few slow servers do not raise the median.
- A cell leaves it at its reply or at the straggler deadline, so a dead server cannot keep it full. A timeout before half of the chunks have answered resets it to the minimum.
- Datasets that wait take turns of one append. Their rows have no deadline meanwhile.
- The timeout of an append that fewer than half of the chunks have answered is at least three times the last median latency.
- A segment with waiting rows and no stored append for 1 s sends keepalives. One that the shard has sealed meanwhile is replaced before its rows cross the link.
- Timeouts and seals fail a row only after `operation_timeout` without a stored row of its dataset.

**Cost.** A new client needs about five round trips to reach its full rate. The window keeps its size while the client is idle.

**Limit.** One row for each client or mount thread must cross the link within `operation_timeout`: 60 kB/s each at 10+4.

## Numbers

Eight writers of 12 MiB through a mount with four threads, at 4+3 behind 3.2 MB/s, where the cells need 55 s:

| | Files saved | Time | Sent, for 168 MiB of cells |
|---|---|---|---|
| Before | None | | |
| After, one run | All | 59 s | 183 MiB, with the packets' headers |
