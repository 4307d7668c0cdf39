# Servers that run a tenth of the time

Three of 16 servers at 10+4 are paused for 90% of each period. Every segment needs one of them, so one pause is the least possible stall.
[Sick servers](sick-servers.md) reached that once they were marked slow, but not in the first seconds. One seed had hidden how bad those were:
with drain and a reader added to `DutyCycleTest`, the 1.5 s at a period of 0.5 s became 3.1 s.

## Causes, from the debug log

1. A leader tried the three in turn, and gave each up before it ran again, or just after. Whether a segment opened was luck.
2. A pause of 450 ms is under the failure timeout T, so the server kept leading. Its log chunks on the other two answered while it was
   paused, so it committed one batch in each period, and a write needs three or more.
3. A healthy leader waited for a paused log chunk in the same way, once for each commit.

## Changes

| Cause | Change |
|---|---|
| 1 | A segment that needs a suspect probes all suspects at once and takes the first to answer, which is running now |
| 2 | Followers suspect their leader after 0.6 T, the silence at which they already stop vouching for it |
| 3 | A leader replaces its log segment when a commit waits for a server that has not answered a heartbeat for T/5 |

The last two apply only while the server's own timers and all but three peers are on time. A shorter T for everyone was rejected by reasoning: an
overloaded site would spend its time in takeovers. A handover that the paused leader requests was too: it comes only after the first pause.

Longest stall in the first 3 s, in virtual time, over seeds 1 to 8:

| Changes | Period 0.2 s | 0.5 s | 1 s |
|---|---|---|---|
| None | 0.80 to 1.67 s | 1.36 to 1.90 | 1.00 to 2.83 |
| Only 1 | 0.80 to 1.60 | 1.01 to 1.53 | 0.91 to 0.95 |
| Only 2 | 0.80 to 1.67 | 0.75 to 1.38 | 1.15 to 2.00 |
| Only 3 | 0.60 to 1.07 | 1.36 to 1.87 | 1.15 to 2.77 |
| All three | 0.60 to 1.07 | 0.45 to 0.72 | 0.90 to 0.91 |
| Also 0.24 T for a leader whose heartbeat was just late | 0.47 to 0.72 | 0.46 to 0.89 | 0.90 to 0.91 |

Pauses of 180 ms started no takeover until the last change, so such a leader kept its shards until the manager marked it. Taking over at the
late heartbeat itself was rejected: it skips the probe of the other replicas, and a follower with a slow link would take every shard.

An unrelated change then gave 1.15 s at 0.5 s: a new leader's copy of the tail waited for a server that had run only during the creation. It now
abandons that copy once too (1.02 s), and keeps new chunks off the leader that timed out (0.68 s). One of eight seeds still took 1.02 s.
After later changes of hedging and of the search for a leader, which were not separated, seeds 1 to 8 give at most 0.83, 0.69 and 0.95 s.

## What failed

| Attempt | Result |
|---|---|
| Failing the log segment at a lag, as at a timeout | Dropped on paper: while etcd is down, a pause of 100 ms would have stopped the shard. Commits now continue until the fence |
| Replacing the log segment whenever a chunk's server lags | A leader that could send but not receive saw all of them lag, and raised its epoch against its followers: 1.7 s instead of 0.5 s in `FailoverTest`. One other chunk's server must answer |
| Leaving the copy of the tail alone | A server that ran during the creation was paused during the copy, which waited 1 s: 1.13 s in 3 of 12 seeds at a period of 1 s |

