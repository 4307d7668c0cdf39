# Failback

## Problem

After a promotion there was no way back. A swapped `role` was ignored without a message, and the only route was to declare the healthy site lost, empty the other one and fill it again. The old primary's unreplicated files could only be exported to a local directory.

## One handover for both cases

A planned switch and a rejoin end in the same state: a read-only site, whose events the peer has, becomes that peer's replica. They differ only in how the peer gets the events, by pulling them or by a merge. So both use one protocol.

1. The site is read-only under a random handover id, and every shard has committed that role.
2. The peer draws a takeover token.
3. The site sends the peer an acknowledgement of its last event of each dataset. The peer checks the digest, which is the comparison, and starts without a backlog. Without this, the whole stored volume counted as backlog at the takeover, which refuses writers at any real site.
4. The site commits the role `replica` with the token, if the id is still in its map.
5. Its shards commit that role, and it presents the token. Its manager repeats this step, because nobody accepts writes meanwhile.

| Option | Why not |
|---|---|
| Change `role` in both files | Two sites restart at different times, so both can be primaries, and a backlog is lost |
| The replica takes over when it sees that its peer is a replica | An emptied site that is configured as a replica would become the primary. The token is lost with the data |
| The replica takes over first | A cancellation that crosses it leaves two primaries |
| Compare in a task of the manager | The operator needs its progress and its report, and a timeout should leave a state that one command ends |
| Let open files close during the switch | One idle descriptor delays it without bound, and the client and the allocator would need a second kind of read-only. Their acknowledged bytes are recovered instead |

A former primary that returns from an older copy believes that it is still the primary. Only a promoted site used to fence, and it stopped when it became a primary. Every promotion and handover now starts an epoch, which the writable site sends once a second. The epoch also makes a delayed fence harmless after the roles have returned. It includes the time, so that a replica that never heard its primary's epoch can still fence it.

## Whose datasets

`is_replicated_from_peer` makes an unfinished dataset read-only and its unknown names unknowable. After a switch it must be false for everything at the new primary, and true for everything at the new replica, which may be promoted one day.

Rewriting the records before the commit was the first plan. It is wrong after a cancellation: the primary writes on, is lost, and the promoted site calls its files absent. Rewriting them afterwards keeps datasets read-only for an unbounded time. The map therefore counts handovers, commands carry the count with the role, and a record is converted when it is loaded. Entries are not touched: the record keeps the sequence number up to which their flags are replaced.

A site that was filled after a loss still lacks the lost primary's files. A switch would forget that, so it is refused until the interrupted datasets are finished. For `/`, beamlines and proposals it is forgotten; their unknown names were already free for new datasets.

## Copying only differences

Reconciliation discarded a diverged dataset and copied all of it again. After a loss those are the datasets that were being written, which may hold terabytes.

| Option | Result |
|---|---|
| The promoted site pulls the missing events | Keeps renames and sequence numbers, but only if it has appended nothing, and it appends to every parent directory. The merge would be needed too. Not built |
| Undo the events back to the common one | Needs an inverse of every event. Not built |
| Discard the history, and let each common event take its file's content from the discarded one | Chosen. It also serves a rolled-back primary |

Content in a damaged segment is copied instead, because a reused file becomes remote-safe without being read.

Marking the datasets as diverged and running `reconcile` would have needed no new code, but the only writable site would refuse them meanwhile. The fenced site merges before it becomes a replica, so the sites never see a divergence.

In the cluster test, with 24 MB of common files, four unreplicated files of 100 kB and three new ones, a rejoin and a switch back read 745,472 bytes for the other site. Two switches with 16 MB of common files and two new files read 212,992 bytes. Both are the new files, rounded up to blocks.

## Faults found on the way

- A promoted site trims a removed dataset without an acknowledgement, and a trimmed history passes for an extension of any shorter one. The old primary's unreplicated files in it would have been dropped.
- The retention key of a discarded history names a file id, which the new history gives to another file. The end of that retention period would have purged a live file.
- While both sites are replicas, each would have asked the other about an unknown name, without end.
- A client that slept through the switch took "not found" from the former primary for the truth. Its lookups now say which role they expect.
- A site that was rolled back, promoted and then trimmed a dataset could not show which acknowledged files it had lost, and the rejoin dropped them. Setting all files aside would bring purged data back, so a promoted site trims nothing.
- A site with a new replica accepted the rejoin of its former primary. The caller now checks that the peer names it, and the peer that its own peer is not a replica, because a new site may have the old name.
- A site that was promoted during its catch-up kept the discarded history, and as a later replica failed on every attempt to reuse it. A conflict now makes it copy the file, and the other digest ends the reuse.
- An unreadable deleted, purged or staged file blocked a rejoin for good, because `record-lost` named only current immutable files.

## A restart and the end of its maintenance

The server checked its own copy of the map, which is old after a pause. Reading the stored map would only shorten the window. The restart is now a change of the map, and `maintenance end` is another that fails after it, so exactly one succeeds, and the audit record follows that change. The price is that a server which dies between its claim and its restart stays in maintenance until that expires or it is evacuated.

`--timeout` bounded each wait, and not the calls inside one. It now cancels the whole command, including its connection, and the message comes from the wait or call that was current.
