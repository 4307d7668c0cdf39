# Resuming put, get and follow

## Problem

An interrupted `put -r`, `get -r` or `follow --output-directory` must resume when the same command is run again. The first design kept no state and compared size and checksum. Two cases defeat it; both were found by reasoning, not by a failure.

## Destination of a directory

With the rule of `cp -r`, `put -r d /a/b/c` creates `/a/b/c` the first time and `/a/b/c/d` the second, so a resumed transfer makes a second copy. The destination now depends only on the trailing slash.

## Renames in follow

| Option | Result |
|---|---|
| Replay every event | A detector that writes `x.tmp` and renames it has all of its files downloaded again, and a repeated directory rename finds its target occupied |
| Skip a file that is already at its final path, and replay renames | Wrong once a name is reused: the replayed rename moves the newer file over the older one |
| Record the last applied event and skip everything before it | A file that was deleted locally is never fetched again |
| Record the last applied rename, and map older events through the renames up to it | Chosen. Each file is still checked, and a dataset without renames needs no state |

Only the last option was built.

## Inside one large file

A download had no name until it was complete (`O_TMPFILE`), so a kill lost all of it. Files of 16 MiB or more now go to a hidden file whose name follows from the target's name. Smaller ones stay anonymous: they cost under a second at 20 MB/s, and leave no litter.

| How to know that the partial file is usable | Result |
|---|---|
| Only the whole file's CRC-64 at the end | Catches damage. But other bytes with the same CRC are easy to make, and a mix of two such files passes |
| The stored file's identity in the hidden name | The partial file of a replaced file would stay forever |
| The identity in an extended attribute | exFAT drives and many NFS servers, which visitors use, have none |
| The identity in a second hidden file, and the CRC | Chosen |

A resumed download reads its partial file once, and extends that checksum with the new bytes. On a mismatch it starts again by itself. The partial file is never synced, so a power loss can cost the whole file, but no wrong byte. It is locked, and one that is locked, linked or another user's is left alone.

## Following a proposal

| Option | Result |
|---|---|
| One feed at the servers | The datasets are in different shards and have no common order, so its position would be a vector anyway |
| One live feed for each dataset | Many datasets are never finished. A gateway allows a key 1,024 feeds, so the others would starve silently, and each mirror holds a descriptor |
| Poll for events, with at most 64 datasets active | Chosen; the same code natively and through a gateway. It costs up to 50 ms of latency in an active dataset and 0.5 s in an idle one |

Only the last was built. The position is the output itself (`--resume`), so there is no state that could disagree with what a consumer has seen.

A dataset can be removed and made again, and its feed runs through both lives while the proposal's mirror sets its directory aside. The follower therefore drains a dataset before it applies the removal, and mirrors it from its first event afterwards, without printing an event twice.

## Close order

`put a b c` numbers its files in argument order: the data of all files is saved as drafts in parallel, and only the commits are serial. With 2 kB files on a 16-server cluster in memory, on a machine with a load average above 100, 1,000 ordered files took 2.0 s (490 files/s) and 100,000 unordered ones 16.5 s (6,100 files/s), one run each. Ordering is therefore limited to 1,000 arguments and does not apply within `-r`.
