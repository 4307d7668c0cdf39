# Recovering after the loss of the primary

## Problem

- The report listed dataset records, and a scan gets its record with its first event. A scan of which North had only the parent's entry was missing, and below a finished parent its files were called absent. An aborted dataset was reported as finished.
- `mkdir` of a new scan failed on the mount, and so did the first file in a scan that `paldera mkdir` had made.
- `mv` between datasets is a copy and a deletion in two histories. With a backlog in the target, North had the deletion alone, refused `restore` because the dataset was read-only, and would have purged the only copy.

## Moves

| Option | Result |
|---|---|
| Hold a deletion back until the backlog of every other dataset is older | One stuck dataset would stop all deletions, and with them the names that wait for their acknowledgement. Not built |
| Make a move one event in two shards | `mv` never tells the mount that the copy and the deletion belong together. Not built |
| Report the deletions, keep the bytes, and let an admin restore them | Chosen |

The report has every restorable file, so "recent" means the retention period. That leaves a source that is purged before its target replicates, by `admin purge` or behind a backlog older than the retention period.

| Option | Result |
|---|---|
| Report recent purges too | Names the file, but it is gone. Not built |
| North keeps purged bytes, or the primary purges nothing, while any older event is unreplicated | A full North is freed by purges, so it would stay full. Not built |
| Before a purge, ask every shard for an unacknowledged file of the same size and checksum that was closed during the source's lifetime | Chosen. A false match only delays a purge. The search ends at the time of the deletion, so for an ended retention period it normally reads one event of each dataset with a backlog |

A deleted copy still counts, because it may have been moved on. Only a newer file counts, so no two files hold each other back.

Finishing the dataset before the restore was the first plan. It fails for a scan that was moved as a whole, because a removed dataset cannot be finished.

The cluster map records that purges were resumed, not that they are suspended, so a manager of 0.1.0, which drops the field, cannot end the suspension. A leader purges nothing while its map is older than its shard's: a server starts from its configuration, which may already say `primary`.

## New names on the mount

The kernel looks a name up before `mkdir`, continues only after `ENOENT`, and does not tell the file system why it asks. So either no scan can be made, or a scan that only the lost primary knew is called absent.

| Option | Result |
|---|---|
| Require `finish` of every proposal directory first | This was 0.1.0. It gives the same `ENOENT`, also to the command line and S3, after a step for each proposal |
| Read the caller's system call from `/proc` | Needs the right to trace it, and `cp -r` and rsync call `stat` first. Not built |
| `ENOENT` for the name of a dataset, on the mount only | Chosen. The command line and S3 need no lookup to create a dataset, and still answer that they cannot know |

The promise check therefore reads such a dataset through the command line instead of the mount.
