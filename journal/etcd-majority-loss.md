# Recovering from the loss of an etcd majority

A site whose etcd had lost a majority of its directories could not restart. With 5 members and 3 directories removed from a stopped site, the servers logged `no etcd quorum` and waited; with the directories put back, every file was intact. With 3 directories destroyed under a running primary, its shards kept their leaders: `admin export-unreplicated` and replication both completed.

The question was whether a command can safely force a new etcd cluster from a surviving member, and rely on the shards' revision check to halt if that member is behind. The first answer was an argument from the code, and chose the third option below. The second was built later as `admin recover-etcd`.

## Why the revision check is not enough

- A minority need not have the last committed update of a shard's key.
- A replica stores the newest record in RocksDB, which has no write-ahead log, and flushes it in the background. After a power failure, no replica may remember a chain under which closes were acknowledged.
- The check halts the replica that has seen the newer revision. A replica that has not can still take over from the old chain.
- The mistake cannot be undone: once the epoch has passed that of the unknown log chunks, their servers collect them as garbage.
- Key revocations and the fence of a primary are also in etcd, and nothing checks them.

## Options

| Option | Verdict |
|---|---|
| Force a new cluster and rely on the check | Can silently lose acknowledged files |
| Force it on a private copy, and compare that with the servers before they can reach it | Can be safe for the shards. A log chunk carries its epoch and is on m+1 servers, so if all but m servers reply and none holds a chunk of a later epoch than the copy's, no acknowledged entry is missing. It must also exclude the return of the old majority, and cannot prove that no revocation is missing. Built |
| Continue at the other site (if the comparison fails) | Loses only what was not remote-safe. The event takes m lost directories, one more than the promised m-1 failures |

## What was built

| Risk | Rule |
|---|---|
| The old cluster returns | Every server must answer, and fewer than a majority may have a directory. A lost directory never resumes its member's identity |
| Two operators recover from different survivors | A server sets a flag before it asks the others, and refuses if another has it set |
| Servers use the copy before it is checked | It runs on ports that no other server knows, and is then exchanged with the directory atomically |
| A missing publication | No log chunk may have an epoch above the record's, and none with data an epoch above the published one. Empty chunks of the record's epoch are allowed, because a takeover in progress would otherwise block the recovery for good |
| Any other missing update | No stored shard record, and no running server's map or keys, may be newer |
| The newer chunks are gone | At most m servers may have lost a flash device that the copy's map lists, so one of the m+1 chunks remains |

Importing the keys into a fresh cluster was rejected without building it: replicas remember revisions, and a fresh cluster would need one write for each revision of the old.

With 4 of 7 directories destroyed under a running site of 16 servers, the command took 2.2 s, and all 7 members were back about 25 s later. A cluster test gives a lone survivor an old backup and erases every RocksDB: the log chunks alone make the command refuse.

## The first version destroyed the site that it recovered

A trial by the docs alone ran a rolling restart three minutes after a successful recovery. Shards halted with "etcd has lost
updates", and the site never came back: all members were at revision 57, and the servers had seen 229.

The explanation that fits: etcd 3.4 writes its commit index only together with the next entry, and `--force-new-cluster` drops
every entry after the stored index, although the database may already contain it. The recovered member keeps its database. New members
replay the log, miss that entry, and fail every later compare-and-swap. Nothing shows while clients talk to the recovered member, and
its restart erases the only good copy. The test had checked the files and the member count, but not each member's revision.

| Build | Members have one revision, and a rolling restart works |
|---|---|
| Before | 0 of 4 runs |
| The private copy takes a snapshot after its first write, so that new members receive the database | 4 of 4 |

The same lag lost the last revocation in 3 of 16 runs that killed all servers right after it. A revocation is now followed by one more write, and 32 of 32 runs keep it.

A member's verification reads only the newest revision of the keys, because a listing of very many could exceed its timeout. That timeout was suspected from the code and not reproduced; a site with 500 keys of 60 kB starts in 0.8 s.

At first, a change of a key or of the map that reached only the lost majority left no trace after a restart of all servers, and a survivor that was behind was refused. Servers now [save revocations](bug-recover-etcd-revives-key.md), and [the map, from which a survivor is updated](bug-recover-etcd-refuses-old-survivor.md).
