# A file waits for its ancestors' permissions

## Problem

Datasets replicate independently, and the mode of a proposal is an event of its beamline's dataset. With a 30 MB file in the beamline's directory and links of 1 MB/s, a file that was written after `chmod 770` of its proposal reached North first, and another user read it there.

## Options

| Option | Verdict |
|---|---|
| Each close records its ancestors' sequence numbers | Puts three calls to other shards on every close |
| A `chmod` notifies the shards of all datasets below it | A `chmod` of a proposal would need every shard |
| The primary adds the ancestors to each page of events | No further WAN call, but it finds them by path, which is wrong for a dataset that was removed since |
| North reads each ancestor's mode and owner by id, and stores them ahead of their events | Built first, because no file then waits for another dataset's bytes. But that mode was no event. An independent test promoted North and rejoined the primary, which discarded its own `chmod`: the sites disagreed for good, and the new replica exposed the file. It also needed a mutation and two stored fields |
| Waiting only while North's mode is wider than the primary's | With 0700, 0755 and 0700 in the backlog the modes are equal, and North then shows the new file under 0755. A change of the owner also matters for a public directory, because files inherit it |
| Waiting for the last event of each ancestor's entry | A program that keeps setting a directory's time could hold back everything below it |
| Waiting for the event that gave each ancestor its present mode and owner | Chosen. It stores nothing |

## As built

After fetching events, `check_ancestor_access` reads each ancestor at North, and the same id at the primary, which walks the entry's versions back to North's. If the mode or owner has changed in them, the attempt publishes none of these events, gives up its slot and expedites the dataset that holds the entry.

No cycle of waits exists. The awaited event precedes the removal of its directory, which is the only event of that dataset that waits for anything below the directory, and every other wait of this kind is for a higher directory.

An independent test broke the first version of this rule. Each attempt awaited the newest change, so a mode that alternated faster than the parent replicated held a file back for ever; `AccessWait` now keeps the changes and the dataset's position from the first attempt. And a diverged parent already had the awaited sequence number, so the attempts spun. Such a parent gets no events, so a dataset below it continues unless North's mode is wider, and is reported as held back otherwise. That must not depend on the mark of the divergence, which can come later than the file.

The same test deadlocked a full North: a purged file waited for a `chmod`, which waited for the space that the purge would free. A file that is published without its bytes for that reason no longer waits.

The first version also asked each ancestor's leader at the primary directly. Every dataset then needed the WAN port of the one server that leads `/`, and blocking it stopped all replication. The dataset's own leader now forwards the request within its site.

## Cost

Three small calls at each site for each page of events, at the default depth. They overlap the copies of the page's files, except at the start of an attempt, which takes a round trip longer: without that, the copies of repeated attempts filled a simulated link and starved the awaited event. Deletions and finishes need none. After a `chmod` or `chown`, the datasets below wait for the files that precede it in the parent's dataset.

**Tests:** `AccessDependencyTest` in `tests/simulation`, and `test_north_serves_new_file_with_old_permissions`.
