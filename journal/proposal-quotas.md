# Quotas and closing of proposals

## Problem

A proposal needs a quota and a switch that closes it to writes, both changed without a restart and valid at North after a promotion. A campus has about 1,500 new proposals a year and closes nearly all, so the closed ones are the normal case: 15,000 after ten years. Nothing may slow a close. The options were compared by reading the code and by arithmetic; only the chosen ones were built.

## Where the rules live

| Option | Result |
|---|---|
| In the settings, like a beamline's quota | Needs a reload of every server, and the map grows by about 30 bytes for each proposal: 450 kB after ten years, sent to every server and client with each new version |
| As refusals in the admission shares | They are in every heartbeat response. Worse, while any refusal stands, each new file's commit asks the main loop and waits for a heartbeat. One full or closed proposal would slow every close of the site |
| In the proposal's own dataset, as an event | Replicates for free. But its datasets are in other shards, which would need a call on the path of a write, or a cache with leases |
| One etcd key each, like access keys | Every change rereads all of them, and a restarted server gets them all in one heartbeat |
| 64 etcd keys, with a serial number for each in the map | Chosen. The map grows by under 200 bytes, and a change makes each server read one bucket, 7 kB after ten years |

A shard leader has all rules in memory before it serves, and checks a mutation with one lookup. At a site without rules that is one test of a pointer. The refusal is committed as the mutation's outcome, so a retry of an earlier success still succeeds (I9).

| What grows | Bound |
|---|---|
| The map | The open proposals that are full (at most 2,000), and those closed in the last 20 s |
| A heartbeat | For each changed shard, the open proposals that have a quota and data there (at most 2,000) |
| etcd, and each server's memory | 64 buckets of 256 KiB, about 500,000 proposals |

The bucket is written before the map. A command that fails between the two has an unknown outcome, and repeating it completes it.

## Sizes

A stored counter for each proposal would add a read and a write to every commit, and would need a migration for the datasets of format 1. Instead, a leader scans the dataset records of a proposal when it gets a quota, and afterwards rereads those that changed when it builds its summary. Staged bytes are already part of a dataset's size.

The manager adds up the summaries and stores the refusals in the map, so they outlast it. It ends one only when every shard has reported, because a new manager would otherwise take missing reports for free space. While etcd is down they [travel in heartbeats](bug-quota-without-etcd.md). The price is that a quota has no early reports: it overshoots by about a second of writing.

## Open files

A small open file exists only in its client, so a shard cannot tell its close from a new file. The beamline quota solves this with a notice: clients learn of the refusal, refuse new files and create drafts for their open ones, and shards refuse from 10 s on. Proposals use the same notice, which is why a closing is in the map for 20 s. Changes of names need no notice and are refused at once.

## North

North replaces its buckets with the primary's whenever it copies the access keys, which includes the start of a switch; it sends 64 digests and gets only what differs. Merging by time was rejected: a rule that a lost primary had never replicated would come back after its rejoin.

The first version wrote the changed buckets one after another. After 1,000 proposals were closed at once, on a machine with a load average near 100, North's copy exceeded its 10 s and a switch could not start. Each retry began again with the first bucket. The buckets are now written concurrently, and one that is already right is skipped; the same test then passed.
