# One meaning of remote-safe

## Problem

People wipe a detector's buffer when the store says "remote-safe". The flag compared an entry's id with the acknowledged sequence number, and `wait` had a second, stricter rule. With the WAN cut, a restored file, a renamed file, a file below a renamed directory and a directory of unreplicated files were all reported as remote-safe, and a promoted North could not return them. `wait` at North returned as soon as the directory existed. `wait /` visited every dataset, one call after another.

The definition is now: North, promoted now, would return the same content at that path.

## Files

North is somewhere between the acknowledged event and the last one. It has the file at its path at all of those positions exactly if the events that bound the file and each ancestor are acknowledged. Entry versions already had that number, so records of format 1 give right answers. A listing reads the ancestors once for a page, and nobody reads them if the dataset has no backlog.

A change of attributes starts a new version too. For an ancestor that would make a whole tree "not remote-safe" after a `chmod`, so format 2 keeps the binding event in the record. For the entry itself it counts, because S3 metadata is user data and `wait` always covered it.

## Directories

| Option | Why not, or why |
|---|---|
| Store the last event below each directory | A write for each ancestor on the path of a close, and no answer for a backlog of format 1. Not built |
| Walk the tree | Misses deletions, and costs a call for each directory and dataset. It remains for sites in format 1, whose leaders may lack the new call |
| Take the dataset's last event for each of its directories | A directory that is complete at North is "not remote-safe" for as long as a sibling grows |
| Ask the shards (chosen) | One parallel call for each shard. A leader scans its dataset records below the path, or the unacknowledged events for a directory inside a dataset |

The leader scans dataset records and not the index of the backlog, because a dataset with a lost file has no backlog and no index. It caches the directories of one dataset's backlog; without that, `ls -r` during a long cut would scan the backlog for each directory.

Plain lookups and listings, which the mount and S3 use, compute nothing for a directory and report false.

`wait / --remote-safe` with an empty backlog and 8,000 datasets (`bench fill`, 2 x 7 servers on one machine of 32 cores at a load average near 70), both clients against the same servers, alternately:

| Client | Three runs |
|---|---|
| Visits each dataset | 14.7 s, 8.5 s, 7.7 s |
| Asks the shards | 0.060 s, 0.038 s, 0.045 s |

At North it took 0.093 s. `ls -r /` took 6.8 s with the directories' values and 5.7 s without, in one run each.

## A lost file that is written again

The new bytes were stored under the old id, without an event, so North never got them. They also only had to match a CRC. A new event type for "the bytes are back" would have stopped a North of the previous version, and kept the CRC as an identity. The write is now a deletion, a close and a purge in one command, which every replicator, follower and export already handles.

North may have the lost file and serve it. The first version waited for the acknowledgement of the loss, and only if North had acknowledged the file. That was wrong twice: the file's acknowledgement can be lost in the cut, and North keeps serving its copy after a loss, because it may be the only one.

| Option | Result |
|---|---|
| North stops serving at the loss | Makes the only good copy unreadable although nobody may ever write the name again. Not built |
| Delete first, and wait as for a vacated name | A refused put would remove the name, and the directory would then count as remote-safe. Not built |
| Compare the new bytes with the recorded cell checksums | More checksums are still no identity. Not built |
| The put announces itself with a second `lost` event and waits for its acknowledgement | Chosen. North then redirects users' reads of that file, and still serves the primary's restoration and, after a promotion, everyone |

The price is that such a put fails during a cut; its message says to use another name.

## Vacated names

All files of one size that end in their own CRC have the same checksum, so the exemption for "the same bytes" let North serve stale ones. The exemption is now the same file id, or bytes that a server has compared with the deleted file's cells. A new directory did not wait at all, because it has no bytes; but North's mount resolves the link that it replaced, and returns another directory's files.

## Absent names

A Zarr reader probes for files that do not exist, and each probe failed during a cut. North can say "absent" only if the primary cannot bind the name without North knowing first. Refusing renames after a finish was the simplest way, but it would forbid moving a file out of `.recovered/`. A rename instead ends the seal with an event and waits for its acknowledgement, with the mechanism of vacated names. The seal is a field of the finish event, because a primary in format 1 still renames freely.

The lookup and the test of the seal are one read at the shard. As two reads, the file and the finish could arrive between them.

The argument assumes that North has what it acknowledged. A new, empty North passes through seals that have ended since. The [comparison of the sites](site-rollback.md) gives it the event up to which it must catch up, and before that no seal counts. That event came from acknowledgements alone, so it missed the history of a promoted or standalone site, which waits for nobody; such a site now records its last rename, deletion or recovery.

The completeness of a [copy](complete-copies.md) had a second definition, "finished", and so ignored an ended seal and recovered drafts. Both now use the seal. Exempting `.recovered` would have made no copy complete during a cut, so a recovery ends the seal as a rename does. The acknowledgement's own command publishes the draft: with the next check of leases, `wait` would have succeeded for up to 5 s without it. An abort with open files does not seal, or their bytes would stay invisible for a whole cut.

## Tests

The first version of the name workload missed two of its eight mutations, an ancestor's rename and the re-creation of a finished dataset: with names drawn blindly, few renames moved a directory and few checks looked below it. It now draws sources and checked paths from the existing tree.
