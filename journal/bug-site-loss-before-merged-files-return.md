# Open bugs of a site loss during a rejoin, and of renumbered ids

**Found by:** reviews of earlier fixes. Each has a test in `tests/simulation/rejoin_test.cpp` that expects the failure. The designs below were only worked out on paper; none was built.

## A merged file is lost with the promoted site before it has replicated back

A fenced site [keeps all of its files](bug-rejoin-releases-staged-files.md). As the replica it releases those that were never remote-safe, and copies them back. Until then only the promoted site has them (`PromotionLosesMergedFileThatHasNotReplicatedBack`).

| Design | Obstacle |
|---|---|
| Fetch a replacement history before the discard, as a reconciliation does | The site needs space for two copies, which [stopped a nearly full site](bug-full-site-never-catches-up-after-rejoin.md). A fenced site accepts no events or rows |
| Retain the history, and let a promotion append its files as recovered ones | The same space, and a new stepwise mutation for events and staged trees |
| Let `admin rejoin` wait for the copies | It only moves the window into the command |
| Let the replica take the content of a merged file from the retained history | The most promising: no second copy, and no transfer, so the takeover could wait for it. The merge must store which peer event is which local file, since equal checksums prove nothing, and files below `/reconciled` lie in other shards |

## A fenced site whose peer is lost stays read-only

A promotion restores only common events, so promoting a fenced site would make its merged and staged files unreadable. It would have to undo each discard, and mark every dataset as outdated (`FencedSiteCannotBePromotedAfterTheLossOfItsPeer`).

## The source of a move is not restored

An empty file or a link has no checksum, so only its base name finds its target (`EmptyFileThatIsMovedToAnotherNameCountsAsDeleted`). Matching all of them would let one staged empty file delay their purges for ever. A source whose search had failed is named, kept from every ordinary purge, and returns with `restore`; copying all of those could duplicate a whole `rm -r`.

## A bare file id opens another file

`paldera_open_file_by_id` has no argument that identifies the history, so no server can tell (`BareFileIdOpensAnotherFileAfterARollback`). A fix needs a new function.
