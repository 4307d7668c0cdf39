# The exact last close

## Problem

FUSE sends FLUSH for every `close()` and waits for the reply. It sends RELEASE for the last reference, and does not wait. Until 0.6.0 the mount [searched `/proc`](last-close-detection.md) during FLUSH for other holders. Every way to hold a file without a visible descriptor was a bug: sockets, io_uring tables, pending io_uring writes, inherited mappings. Six were open, and each fix had found the next.

## Rule

Only RELEASE publishes. A FLUSH that may be the last makes every check of a publication, saves the draft, reserves the name and *seals* the draft. A request that depends on a sealed draft waits until that is settled.

| State of the draft | Entered by | A dependent request | At the end of its lease |
|---|---|---|---|
| Claimed | CREATE | Does not wait | Discarded |
| Acknowledged | A save after a write | Does not wait | `.recovered/` |
| Sealed | A writer's FLUSH | Asks the mount, and waits for "open" or the publication | Its own name, marked incomplete |

"Open" holds only for requests that arrived before the query. It cannot end the seal, because the closer can be preempted between the reply to its FLUSH and its RELEASE.

**The barrier.** A `close()` that has returned has queued its RELEASE. For a query the mount sends an empty `FUSE_NOTIFY_RETRIEVE`, whose reply follows that in the kernel's queue, and then waits for the receivers that have read a request and not yet dispatched it. Receivers therefore wait in `epoll`, and read without blocking. `max_background` is 65535, so that the kernel holds no RELEASE back. A local request is its own marker. A probe of this barrier took 50 µs and gave no wrong answer in 98,600 trials; with `max_background` 64 and a full queue, 78 of 100 were wrong.

**Close order.** A seal, a `put` and every other change wait at the leader for the drafts of other mounts that were sealed at their arrival. A publication never waits there, and has its own queue in the client, so no cycle of waits exists. It takes no path lock for the same reason. Within one mount, a publication waits for those that had begun at its FLUSH.

**Two creates of one name.** CREATE commits a claim, which excludes only the claims and reservations of other drafts. A full reservation would also have refused `rmdir` and `finish` for 65 s after a mount's death, for files without a byte.

## Options

| Option | Why not |
|---|---|
| `fuseblk`, whose RELEASE was synchronous | Linux commit 26e5c67deb2e removed that wait, also from stable kernels |
| A timer after FLUSH | A preempted closer outlasts any timer |
| A close index, with publications ordered at the leader | Publications of different batches would wait for each other. Waiting at the seal needs no index |
| Publishing the sealed draft of a silent mount after 1 s | It ends a detector's open file for a pause of 1 s |
| Acknowledging later closes without a sequence number, until the silent mount's lease ends | Exact, but every interface would need files without an id. Not built |
| A claim in the leader's memory | Saves a commit, but a change of leader forgets it |

## What remains

A mount that stops answering for 0.8 s between a last FLUSH and its publication is overtaken: files of other hosts get lower sequence numbers. Requests for its own file still wait. After a change of leader, the mount has one failure timeout.

A waiting LOOKUP or READDIR holds the kernel's lock of its directory, so one `ls` stopped another host's creates for the 60 s of a dead mount's lease. Both now fail after 3 s of silence, unless an empty command shows that the shard's log is what stalls. A shorter time would turn the stalls of a loaded mount into errors.

A process that a FLUSH has given a record lock can ask before the closer has queued its RELEASE. The mount therefore withholds "open" for 0.5 s after a FLUSH that has ended a record lock. Doing so after every FLUSH of a locked file let a shell script that held `flock` block the listings of its dataset.

An unmount drops the queued RELEASE requests, so `close` followed by `umount` marked 1 of 15 files incomplete. The mount now publishes a file that is unchanged since a close of the last second, if the superblock has ended, which it sees in `/sys/class/bdi`. The superblock alone was not enough: after `umount -f` the writers fail and exit, and their partial files passed as complete. FUSE does not tell the two kinds of unmount apart, so that can still happen if a close that was not the last, the forced unmount and the writer's exit follow each other within a second each.

A rename or unlink holds its file's lock while it waits for a path lock or a lookup, and either can be waiting for that file's publication. The first version deadlocked there, in the test of concurrent operations on staged files. A file now counts as open while such a call, begun before its RELEASE, is in progress.

Killed writers are still inferred, but only from the senders of requests: the exit status at a FLUSH, and a pidfd for a writer that had a mapping at its FLUSH or wrote after it.

## Cost

| For each small file | 0.6.0 | Now |
|---|---|---|
| Serial round trips until `close` returns | 3: lookup, append, commit | 4: lookup, claim, append, seal |
| Commits | 1 | 3, the last after `close` has returned |
| Reads of `/proc` at the create and the close | The status, the descriptor table, socket peers and new processes | The status; the mappings too after `O_RDWR` |

The claim now [overlaps the lookup](small-files-in-the-mount.md#writing) in a series of creates. These are counted from the code. A shell's redirection closes a duplicate first, which adds a seal. A draft stores its extents in a list, so a small file of the mount no longer has them inline.
