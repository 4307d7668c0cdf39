# Waits that hold what their dependency needs

## The problem

`put -r` of 3,000 one-file datasets below one proposal stopped replication at 512 datasets, for every beamline, with no fault. 512 is 8 shards times the 64 datasets that a shard replicates at a time.

A dataset's first event may be published only after the parent's event that made its directory. The child waited for that inside its slot, for about 150 s of retries. Whenever 64 datasets were active, each yielded after one page of 512 events, the parent too. The parent's slot went to one of its own children beyond event 512, and the parent then had to wait for a whole rotation of children that could only time out. The reverse cycle exists as well: a parent's removal event waits for the child's tombstone.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| More slots | Moves the threshold |
| Slots reserved for directories of datasets | Those wait too, for their own parents and for removed children |
| The child replicates its parent in its own slot | A thousand children copy the same events |
| Give up at once and rely on the rotation | Live, but each step of a create-remove-create sequence costs a rotation, so the time is quadratic |
| Leave the slot, and tell the dependency's shard | Chosen |

## The design

- The dependency is checked when the event is fetched, before any byte is copied. If it is not satisfied, the attempt publishes what precedes the event and ends. That frees the slot, the disk turns and the transfer memory.
- The dataset is then suspended, which costs a path. `ExpediteDataset` puts the dependency first in its shard's queue, and it does not yield before the awaited event.
- At most 256 datasets of a shard are suspended. Others are dropped after 100 ms and found again in rotation, so the children of a parent that is held back for good cannot keep other datasets out.
- A failed attempt also spends its retry delay outside its slot.

The first version had the same fault one level down. Each suspended dataset had its own long poll at the parent's leader. On the campus that is up to 256 shards times 256 requests of 4 KiB, or half of what a server allows all calls between servers by default and all of it at 1 GiB of `rpc_memory`, and the parent's own fetch uses the same method. I found it in the review below. A shard now has one request for each awaited dataset.

Two more things limited the rate. Discovery was cancelled and restarted whenever any dataset ended, so under churn it rarely completed; now only a long poll is abandoned. And a dataset that had caught up kept its slot for 5 s unless all 64 were taken; now it does so only while half are free.

[Earlier measurements](earlier-measurements.md#replication) has the figures for 100,000 datasets. The first attempt at that run filled a capacity tier of 108 GB, because every 8-byte file is a segment whose chunks each take an allocation unit. The changes were not timed separately.

## Review of the other pools

By reading every acquisition of a `Semaphore` or `FairBudget` on the paths below. Only the first row was reproduced.

| Pool | A holder waits for | Finding |
|---|---|---|
| Replication slots | Another dataset | The fault above |
| Disk turns | Its own transfers | A dataset that waited for its parent kept its turns, which a parent with files needs. Fixed by the same change |
| Pending events of a dataset | Its oldest event | That event's copy was queued first, and later ones hold no memory once written |
| Transfer memory; memory for delegated copies | A read at the primary, a write here | Pieces start in order and are freed when written. Delegated copies use a separate pool and delegate no further |
| Client requests at a server | Calls between servers | Those have separate memory |
| Requests between servers | Other such requests | They are refused, never queued. Creating a dataset nests `Mutate` in `Mutate`, once for each ancestor, in one share. There is one creation in progress for each dataset, and the deadline of the outer call frees its share. It takes 131,000 concurrent creations at one server to fill it by default. Left as it is |
| Bytes in progress on one connection | The same | 128 MiB, or 32,000 small requests from one server. Large appends wait for no other server. Left as it is |
| Unsent responses | The peer's reading | Not held by a handler. Connections that do not read are closed |
| A client's four mutation requests for each shard | A name's release, for three failure timeouts | The acknowledgement comes through another client. It delays that client's other closes in the shard, within that bound |
| A client's dirty and encoded rows | Eviction; a commit | Both run in the background and need no caller |
| `put` and `get` transfers | The previous file's close, if ordered | Permits are granted in the same order, and a waiting file has saved its rows. A directory that finds no slot is walked inline |
| Gateway shares | Copy, then read, then write memory | Acquired in that order. Feeds and waits have their own count and hold no request memory |
| Open segments of a shard | Nothing | Refused past 16,384, and sealed after 5 s without a commit |
