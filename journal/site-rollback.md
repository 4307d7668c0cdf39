# A whole site that is rolled back

## The problem

A site whose directories are all restored from an older copy is consistent in itself, so nothing in it shows the loss. With the WAN up, three scripts showed:

- After a rollback of the primary, the sites served different bytes for one path, the primary said "does not exist" for a remote-safe file, and `wait` succeeded for a file that North had purged.
- After a rollback of North, it served a reused name's old bytes until it had caught up.

The running digest was compared only when an event or an acknowledgement crossed the WAN. A dataset without a backlog, or one that only North had, was never looked at.

## When to compare

| Option | Why not |
|---|---|
| A site id or epoch in etcd | It is rolled back with the rest, and epochs are then used again |
| A periodic comparison | Not at first contact, and costs all the time |
| One digest for each shard | It differs whenever there is a backlog |
| Whenever a shard's leader changes at either site | Chosen. A rollback always changes all of a site's leaders |

Each leadership draws a random id, which the primary returns with its listing of datasets. The comparison is a merge of the two sites' listings, 1,000 datasets in a page. Only datasets that differ there are read again one by one, in an order that concurrent replication cannot falsify. An attempt that ends with unacknowledged events requests a comparison too, because it may have published events that it fetched before the rollback.

The same id is stamped on each dataset's first event of a leadership. Events already carry a time in nanoseconds, but a restored machine may repeat its clock, and files that end in their own CRC all have one checksum. With the id, two histories have equal digests with a probability of 2^-64 whatever they contain. It costs 10 bytes for each dataset and leadership, and 10 for each command.

A new dataset now waits until the primary has recorded the acknowledgement of its parent's event. North's own sequence number was not enough: in a diverged parent that number is another event.

## A North that only lacks events

It is then an ordinary prefix, except that the primary has bound names again on the strength of acknowledgements that North has lost. North stores the last such event as `catch_up_sequence` before the primary withdraws anything, and until then answers lookups and listings as "not yet replicated". A dataset without a vacated name in the lost range is served as usual. The primary keeps the highest acknowledgement that it ever withdrew, so a second rollback during the catch-up is covered.

An emptied North has the same fault: it passes through every old binding while it fills. So a mark can exist without a dataset, as a removed record with no events.

Between its start and the first comparison, a shard at North holds users' reads, for at most 5 s if the primary does not answer. Refusing for the whole cut was rejected: serving while the primary is away is what North is for. The primary does not wait for North at all, because every change of leader would then put the WAN on the path of a close.

## Reconciling

| Option | Why not |
|---|---|
| Undo the primary's new events, and apply North's | Needs an inverse of every event, and renumbers files that writers were told are saved |
| Export North's files to a local directory | The operator needs the space, and must put them back by hand |
| Undo North's events back to the common one | Needs the inverses again, and North may have purged common files |
| Append North's files to the primary's history, then replicate the dataset anew | Chosen. It uses only the write path and the trimming of a history |

The price is that the dataset crosses the WAN again, and exists only at the primary until then. It is not reported as remote-safe meanwhile. Common files that the primary cannot read are copied as well, since North's copy is about to go.

The copy runs in North's shard leader and not in the command: only servers may read and write a diverged dataset, so the refusal needs no exception for admin keys. It is idempotent, because a repeated write compares bytes. Conflicting files go to a beamline of their own, because their dataset may be finished, and no existing key should gain them.

Sequence numbers are given to other files by a rollback and by a reconciliation. The mount identified its nodes and cached blocks by them, and would have served the earlier file's bytes. It now also compares the time of creation.

Restoring a damaged file from the other site trusted the file id, size and checksum. It now requires the same event at both sites.

## An open fault that the tests met

A client's first redirect can fail with exit status 4 while a backlog fills a slow link. Replication keeps 12 MiB queued, which is 3 s at 4 MB/s, and a client that has had no reply yet takes a link for cut after a ping of 2 s. `RedirectTest` failed this way for 1 of 60 seeds, and so did a redirect in the first version of the test of a rolled-back North, at 1 MB/s. It was [fixed later](bug-first-redirect-over-full-wan.md). At the campus's rate the queue is under a millisecond.
