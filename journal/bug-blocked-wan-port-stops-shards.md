# The shards of a server with a blocked WAN port never replicated

**Found by** an independent test of the operator's tools, by a model that wrote none of the code.

**Symptom:** a firewall blocked the WAN port of one healthy server of the primary. No file of the shards that it led became remote-safe, and both sites were `ok`.

**Cause:** North pulls from each shard's leader, and nothing at the primary depended on whether it could.

**Fix:** North's manager calls every server of the primary every 15 s, and lists in its map those that were silent in two successive rounds. A round counts only if another server has answered within 3 s, so cuts and full links mark none. The primary copies the list from the map that it already reads every second. A listed leader hands its shards to a replica that is not listed, and both sites report `wan_address_unreachable`.

| Option | Why not |
|---|---|
| A leader that North has not polled hands over | It cannot tell its own port from a WAN cut or a dead leader at North, so shards would move in every cut |
| Marking the server as slow | Writes would avoid a healthy server, which a small site cannot spare |
| Another server forwards North's calls | Every method would need a second route, and status would still say nothing |

**Limits:** the shards move after 30 to 45 s. One whose replicas are all unreachable stays, and is reported only through its servers. A path that fails for only one of North's other servers is not found.

**Cost:** one more connection and one small call in 15 s for each server of the primary.

**Tests:** `BlockedWanPortTest` in `tests/simulation`.
