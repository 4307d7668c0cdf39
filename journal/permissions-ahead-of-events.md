# North adopts permissions ahead of their events

## Problem

Datasets replicate independently, and the mode of a proposal is an event of its beamline's dataset. With a 30 MB file in the beamline's directory and links of 1 MB/s, a file that was written after `chmod 770` of its proposal reached North first, and another user read it there.

## Options

| Option | Verdict |
|---|---|
| A file's event waits for the last `chmod` of its ancestors | That event waits for the earlier files of its dataset, so one large file would hold back a whole proposal |
| Each close records its ancestors' sequence numbers | Also waits, and puts three calls to other shards on every close |
| A `chmod` notifies the shards of all datasets below it | A `chmod` of a proposal would need every shard |
| The primary adds the ancestors to each page of events | No further WAN call, but it finds them by path, which is wrong for a dataset that was removed since |
| North reads each ancestor's mode and owner by id after it has fetched events, and applies them before it publishes those | Chosen |

## As built

`adopt_ancestor_access` reads the directory at North, then the same id at the primary, and replaces the first by the second with a compare-and-swap. So concurrent datasets cannot put an older answer over a newer one, whatever the clocks or a rollback do. The entry remembers the sequence number and time of what it adopted, and earlier events no longer change its mode or owner. An equal mode is adopted too if events precede it: with 0700, 0755 and 0700 in the backlog, North would otherwise show 0755 for a while.

After a change the replicator waits 1.5 s, because a mount checks permissions with attributes that it caches for 1 s.

## Cost

Three small calls at each site for each page of events, at the default depth. They overlap the copies of the page's files, so only a page without bytes takes a round trip longer. Deletions and finishes need none. A dataset now waits for the leaders of its ancestors' shards, but never for their bytes.

An adopted mode is no event. After a promotion it stays in force, and a later replica adopts it with the first event below that directory.
