# Unconfirmed leads

Independent tests and fixers, all models, noted these. None has a reproduction that repeats, and "read" means that nothing was run.

| Lead | What was tried |
|---|---|
| After a backlog had drained, the status still showed `replication_held_back` for `/`, a beamline and a proposal | Seen once, on idle cores |
| While 40,000 datasets were created, single files took up to 21 s | Seen once, on idle cores |
| Behind 200 backlogged datasets at 1 MB/s, a new dataset waited for over 50 s | Seen once; not compared with 0.6.0 |
| One damaged chunk and m servers that are briefly down may fail a close for good | Two probes did not show it |
| A failed check for free space may never be repeated while etcd's alarm lasts | Read |
| Concurrent `finish` commands may each add a quarter of the backlog limit | Read |
| A local writer that opens a file after `mv` has, or a rename of the source during its removal, may defeat the guard of moves | Read |
| An admin's mount at a fenced site, or `export-unreplicated`, may expose private files | Read |
| A promotion asks one server for the earlier lease, and waits if that server is paused | `MetadataLoopRoleTest.PromotionIsAcknowledgedOnlyOnceMetadataLoopHasMap` failed with one intermediate build |
| A new primary has no lease if the WAN is cut at the end of the switch, so `remote_safe_sequence` is 0. That is allowed, but `HandoverTest.RolesSwitchAndSwitchBackWithoutCopyingAFileAgain` expects 1 | It failed with two intermediate builds. The simulator is deterministic, so it cannot fail by chance for one build |
| Restoring the new primary from a copy that precedes its switch leaves two replicas, which no runbook covers | Seen once, and recovered |
| A site that rejoins without a restart may skip the copy of its peer's revocations, because `has_peer_revocations_` is never reset | Read |
| Format 7 gained rules after `36049cde` without a new number: `stage` beside a claim, a restore at a quota, the limit of attributes and the depth of a move. A log of that unreleased commit with such a command after its last flush would replay with another result | Read |
| `follow` at a rejoining site exited with 0 without a file that the promoted site had in a dataset of the same name | Seen once |
| A repeated merge may send the merged bytes again | Seen, not traced |
| Long multipart completions may exhaust a gateway's request memory, and their repetition may time out | Read |
| The mount that writes a file does not show another host's `utime` | Seen, not traced |

## After the speed work

From independent tests, by models that wrote none of the code, on an overloaded machine. None was traced.

- With only etcd paused, writers once stalled for 35 s.
- Purges at the end of retention ran at about 700 files/s during ingest, against about 2,000 before they were paced.
- Beside 14 `rm -r` commands, another user's `unlink` took 288 ms, against 69 before.
- After a restart of two of six servers, the capacity level reads 97 to 100% for a few seconds at a site that is 92% full.
