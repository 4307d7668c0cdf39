# Sharing the WAN

## Problem

Datasets replicate on whichever servers lead their shards at North, and must fill two links, share them equally whatever
their file sizes, and yield to a dataset that is being read. The same code has to work at 25 GB/s and at 25 MB/s, with
no configured link rate. TCP alone shares by connection, and a fixed window either starves a fast link or queues seconds
of data on a slow one, where the delay looks like a failure.

## Choice

Each dataset has a delay-based window (`src/replication/transfer_window.h`): an allowance, plus what the dataset has
recently moved in a target delay of 200 ms. The windows grow until the links queue for longer than the target. Every
dataset then sees the same latency and settles at `allowance / (latency - target)`, so rates are proportional to
allowances, and nobody needs to know the link rate.

`LinkShares` divides a site-wide allowance by weight: 12 MiB, or [more on fast links](replication-on-loaded-servers.md). Servers exchange only the sums of their weights, twice a
second, through the leader of shard 0. If that fails, the last shares hold. A dataset whose window is smaller than one
transfer keeps it on average by pausing, for 30 s on average at most.

Considered and not built: a central scheduler that grants every transfer, which is 12,500 grants a second and one more
thing whose failure stops replication; and rate limits from a configured link rate, which are wrong as soon as a link is cut.

## What failed

- **A second window in front of it.** The client library limits its remote reads with one latency window for the whole
  client (`reading-across-a-slow-wan.md`). With the replicator behind it, datasets queued there in order of arrival, and
  a priority of 10:1 gave 2:1 in simulation. The replicator now bypasses that window; redirected reads still use it.
- **Pauses in lockstep.** Each pause was computed from the last transfer's latency alone. Datasets that start together
  see a long latency, pause together, and return together. On a local cluster, 14 datasets with pieces of 2.6 MB filled
  79% of 25 MB/s, against 97% with pieces of 1.3 MB, which need fewer pauses. The first suspect was the measurement. The table is
  from a throwaway model of a link that shares its rate equally; `TransferWindowTest` keeps the case of 50 datasets.

  | Share of the link in use | 14 datasets | 50 datasets |
  |---|---|---|
  | Pause from the last latency | 0.84 | 0.27 |
  | Latency averaged over 8 transfers | 0.94 | 0.54 |
  | Pause drawn uniformly around its mean | 0.97 | 0.93 |
  | Mean pause grows by at most half a latency for each transfer | 0.94 | 0.94 |
  | The last two together (chosen) | 0.99 | 1.00 |

  On the local cluster, at a load average above 150, the change raised 64 MB files from 79% to 95% and 2 MB files from 91% to 96%.

- **Disk time is not a queue on the link.** A disk of the campus stand-in takes 2.6 s for a chunk. By the formula above
  that would hold the site to 5 MB/s on idle links. Chunk servers therefore report how long a read waited for its
  disk, and the window adds that to its target. This was fixed from the formula; the rate without it was not measured.
  With it, and before the pauses were fixed, one campus run with 86% of its reads from disk gave 87% of both links and 110% of one.
  Those came from the read counters, which include read-ahead and which the measuring script no longer uses.

## Checks

`BacklogTest` in `tests/simulation/replication_test.cpp` requires that datasets of 256 KiB, 1 MiB and 4 MiB files each get
a third of the links within 0.1, that together they fill 90%, that one link stays 90% full when the other is cut, and that
a dataset that is read or named gets three times as much as all others together. `RedirectTest` requires that redirected
reads stay within `redirect_rate` while replication takes the rest.

## Failover on the campus profile

With 40 servers a site, `tools/wan_backlog.py` filled only 95%, 86%, 87% and 85% of the links (2 MB and 64 MB files, default and 32 MiB flash). Sampling showed full links except after the cut: nothing moved for about 8 s, and files that were in transfer started again from their first byte. Each of the routes between the sites found the cut through its own timeout.

Now the routes over one link share what they know, so one failed probe moves all of them, and a piece is read a second time before its file fails. The two changes were made together. The same four runs then gave 98%, 95%, 96% and 96%, though at a load average of 50 to 80 instead of 100 to 200.

The opposite error existed too. On a link of 1 MB/s, pings queued behind other servers' data, timed out and closed healthy connections, so 11% more bytes crossed than the files held. The first guess, hedged reads, was wrong: disabling them changed nothing. A probe now keeps waiting while other servers reply over the same link.
