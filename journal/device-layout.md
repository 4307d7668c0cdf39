# Device layout: a journal for the inventory, frames on flash, pages on disks

## Problem

A 16 TB disk holds 50,000 chunks or more and must attach without reading them. Flash takes appends of any size from 1 byte on, each durable on its own, without rewriting an acknowledged block. A disk read must not pay a second seek for its checksums.

## Options

The rejected options were weighed by arithmetic, not built.

| Decision | Option | Objection |
|---|---|---|
| Inventory | A header in every chunk | 50,000 seeks of 8 ms are 400 s |
| | A table updated in place | A torn write damages the entries of other chunks |
| | **An append-only journal with snapshots** | One more block write when an append allocates; it shares the append's sync |
| Flash | Dense bytes | Each append rewrites the previous partial block |
| | **A frame for each append** | A tiny append takes a whole block, and each frame takes 16 bytes of memory |
| Disk checksums | In memory | 8 bytes for each 32 KiB is 94 GB for a server of 24 disks |
| | A table at the end of the chunk | A second seek |
| | **At the end of each 32 KiB page** | Drain copies the bytes once in memory, which the unaligned frames require anyway |

## Measurements

A simulated disk with 50,000 chunks and 8 to 16 ms for each operation attached in 0.53 to 1.01 s of virtual time and 128 to 162 ms of CPU time (three runs). Detaching it took 122 ms in one turn of the event loop, so the chunk table now yields after every 1,024 chunks. Replaying the journal and building a snapshot are still single turns.

## What failed

The crash test passed on its 20 regular seeds, but 34 of 1,000 seeds found a deleted chunk that reappeared after a power loss. A deletion committed only the copies that the chunk table still listed. That missed copies whose deletion a concurrent call or an eviction had queued, and a drained copy that was being committed. A deletion now waits for every device with an uncommitted deletion, and all three crash tests pass on the 1,000 seeds.

## Detecting a rollback

A file that is overwritten with an older copy of itself keeps its inode, size and superblock. A counter block written at every check would detect that, but misses writes made since the last check. Instead the server remembers the last block that it wrote, and the one that was last at the previous check, and reads them back. That needs no writes. A difference of fewer than 4 bytes counts as corruption of that block, so that one flipped bit does not detach the device.

## The chunk store as built

1. It is created on the least loaded flash device and takes space as it grows. An append is acknowledged after `fdatasync`; appends that arrive during a write to their chunk share the next write, and those to one device share a sync.
2. A sealed data chunk drains to the emptiest idle disk, oldest first. Every disk drains one chunk at a time. During ingest, while flash is under half full, drain is [paced](drain-pacing.md) at 1.25 times the ingest rate, or faster if more than 4 s of it are waiting. While flash is under 30% full and an event loop is over half busy, it also waits up to 500 ms before each slice. Log chunks stay on flash, and repair may write straight to a disk.
3. The flash copy stays as a cache until its space is needed, oldest first. At a primary, data chunks that North has not read to their end are evicted last; a restart forgets which those are. While both copies exist, a read that finds damage in one uses the other, and a damaged or lost disk copy is drained again.
4. A chunk with no intact copy is marked as damaged, durably, and reported for repair. Its intact ranges stay readable until it is deleted.

A chunk that was recovered from a device never accepts an append again.

### Reserves

| Space | Reserve | Who may use it |
|---|---|---|
| Each flash device | A tenth, but at least 256 MiB or a quarter of the device, whichever is less | Logs; repair may use a third of it |
| A server's disks | Its share of one server and two disks of the site, at most half | Repair and drain |

Ingest and repair are also refused (`kFull`) when the disks could no longer take everything that waits on flash. Seals, drain, reads and deletions are never refused for lack of space.

### Disk scheduling

A disk serves transfers in slices of at most 1 MiB. Client reads go first. The other classes keep a floor against them and take any idle time.

| Class | Floor against client reads | Share against drain and replication |
|---|---|---|
| Repair, margin 0 or 1 | 50% | All |
| Repair, margin 2 | 20% | 50% |
| Repair, margin 3 or more | 20% | 20% |
| Drain and replication, in equal parts | 20%, or none while margin 0 or 1 waits | |
| Scrub | None | None |

Repair is served strictly by margin. To save seeks, the classes alternate in turns: 150 ms for repair, and 100 ms for drain or replication. The disk model, if configured, delays chunk transfers only; its drain cap does not apply to repair.

A replication read of a chunk that is only on disk loads the whole aligned block of 8 MiB, and later reads are served from memory. A server holds at most 128 blocks (1 GiB). A block is released when all of it has been read, or after 30 s without a read. If another block needs its memory, that time is 2 s, or 100 ms once its last byte has been read. While all blocks are in use, further reads go to the disk unchanged.

Clients have 32 further blocks (256 MiB). A block is loaded for the third consecutive read of a chunk that lies within four lengths of the one before, as when the files of a directory are read in order. `verify` always reads the disk.

Scrub verifies both tiers and the journals. It is paced to finish a cycle in half of the scrub period (14 days by default), but a server reads at least 2 MiB/s, so a small store is verified within minutes.

### Device failures

Every device is checked every 2 s, and whenever a read of it fails. Its path and size are checked every 250 ms.

| Condition | Result |
|---|---|
| A sync fails, or a write fails for any cause but lack of space | Failed |
| The file is removed, replaced or truncated | Failed |
| Both superblock copies have changed or are unreadable, or both copies of a journal header are unreadable at attachment | Failed |
| A recently written block has changed (rollback) | Failed, then attached with the contents that it has |
| An operation is pending for 20 failure timeouts (10 s by default). A read gets 12 times as long while other transfers complete | Failed |
| The fastest operation takes over 25 ms (flash) or 200 ms (disk) in two consecutive checks, one is pending for a whole interval, or every operation of a busy flash device does for 1 s | Slow: other devices are preferred for new chunks |
| A superblock copy, a header copy or a journal block is damaged or unreadable | Rewritten from memory. At attachment it is skipped and rewritten, and chunks that only it recorded are rebuilt |
| A sector of a chunk is damaged or unreadable | That copy is drained again or rebuilt. The next chunk in its space rewrites the sector |

A failed device's path is opened again at every check. The server attaches any of its own devices with its chunks, in the tier for which it was formatted. It formats a blank file with a new id, a blank block device only [on request](../docs/operations.md#devices), and leaves anything else failed and untouched.

After a failed write, the device is attached again only once the same blocks can be written. After three such failures, each within an hour of the last, it stays failed until it is replaced or the server restarts.

The rollback check compares two blocks, so it misses a rollback of less than one interval that is followed by more writes. Checksums find that loss at the next read, drain or scrub.

The server refuses to start, and formats nothing, in these cases:

- A device has a later format.
- None of the devices is its own, and one stays in use for three check intervals or belongs to another cluster, site or server.
- It has never formatted a device, one device is blank and another holds unknown data.

In every other case it starts, even with all devices failed.
