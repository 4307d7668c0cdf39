# What a site may say when either site may be an older copy

**Problem.** Nine expected failures, two of them losses, had one cause: a site answered from stored state that a rollback, a promotion or the loss of its peer had made wrong. Each earlier fix narrowed one case with a guess: a provisional miss for keys that may write, a lookup purpose from the caller's system call, a contact serial, and the role in `site.toml`. [The earlier analysis](bug-rolled-back-site-during-cut.md) shows that no guess can be exact, because the two runs that need different answers look the same from inside the site.

**Choice.** What a site cannot know is an error for every key, until its peer or an operator states it.

| Unknown | Stated by |
|---|---|
| Whether this site is an older copy, after all its servers have stopped | The comparison, or `admin confirm-history` |
| Whether North still has what it acknowledged | A lease of 60 s |
| Whether the lost primary had a name | `finish`, `mkdir` with an admin key, or `admin declare-primary-lost --finish-directories` for the whole site |
| Whether a rejoining site is an older copy | Finished datasets, or `rejoin --not-restored` |

A command `admin attach-replica`, which made a promoted site the primary of a new one, was built and removed again: the lease already covers the lost peer's acknowledgements, and the documented procedure would have stopped working.

The confirmation is in memory, because a stored one would be rolled back. It gives no lease, because it says nothing about the other site.

## The lease

Every server of the primary reads North's set of compared shards every 10 s, and then North's role. It counts 58 s from the sending of the request. A restarted North accepts neither a promotion nor a confirmation for 60 s, unless it has compared all shards, which withdraws the acknowledgements that it cannot keep. The lease is applied to the responses for users, because the state machine must not depend on a clock.

| Option | Why not |
|---|---|
| No lease | The primary calls files remote-safe for as long as a cut lasts, while a promoted North lacks them |
| Asking North for each answer | A WAN round trip for every GET, listing and event, and no safer: an answer that was given cannot be recalled |
| North echoes a token of the primary in its long poll | No extra calls, but a North of version 0.6.0 would give no lease, and every new leader would start without one |
| A lease only at shard leaders | The same gap after each change of leader |
| An error instead of false | `ls` and GET would fail during a cut |

A server that has just started, or whose shard was just compared, has no lease for a round trip or two. For 5 s it makes the caller repeat a request whose answer would change, so a normal restart shows no false.

Without the lease, a wait gets the acknowledged position of every dataset as a target. One target for each shard would be smaller, but the comparison that brings the lease back can withdraw the acknowledgements of the other datasets, and the wait would then succeed wrongly.

**Cost.** After a power failure during a cut, ingest waits for one command. From the second minute of a cut nothing is remote-safe, so a beamline keeps files that North has; those of the cut are unacknowledged anyway. A fenced site calls nothing remote-safe. Each server of the primary keeps a connection to North. The promotion of a North that has just restarted takes up to 60 s longer. A North of version 0.6.0 grants leases but does not wait, so the rule is exact only once it is upgraded.

**Tests.** `RestartedSiteTest` in `tests/simulation`, and the regressions of [the lease](bug-acknowledgements-never-expired.md) and [the gate](bug-site-answered-without-its-history.md).
