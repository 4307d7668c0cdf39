# `rclone move` replaces the target of a link that it has taken for a copy

**Found by:** two independent tests of the clients, by models that wrote none of the code.

**Symptom:** the staged link `applied_mask` leads to `mask`. A move of two local files finds `applied_mask` equal, deletes its source, and replaces `mask`. The first bytes are then nowhere.

**Cause:** [aliases](bug-rclone-move-onto-link.md) guard only deletions, and the gateway does not see the deletion of a local file.

**First attempt:** rclone's upload or copy over a staged entry passed the same check as its deletion. That stopped the plain move, but [refused ordinary updates permanently](bug-link-guard-refuses-ordinary-updates.md), and was undone. It also missed `--fast-list --size-only`, whose listing records no alias.

**Second attempt:** a recursive listing also recorded each link to a staged file. The move with `--fast-list --size-only` then failed and lost nothing. But `rclone copy` with these options failed too, for a tree that had the link itself and a changed `mask`.

**Why the guard cannot cover it:** `--dump headers` shows the same methods and URLs for that move and that copy: HEAD of the directory, the listing, and PUT of `mask`. No rule by key, client or age can refuse only the move. A plain move adds a HEAD of the link, as does a copy of a downloaded tree. A refusal that expires only delays the loss: the local file is already deleted, and the repeated move replaces the target.

**Third attempt:** before rclone's PUT replaced a staged file that had an alias, the gateway gave that file the hard link `.replaced.ID.NAME` in its directory. That keeps its owner and mode, and refuses nothing. The prototype ran once for each case, and was dropped:

| Case | Result |
|---|---|
| Plain move | The first bytes were kept under the new name. `applied_mask` still had the other bytes in one of two cases, with exit status 0 |
| Move with `--fast-list --size-only` | Still lost, because its listing records no alias. The second attempt's records would cover it |
| Ten downloads and updates with `rclone copy` | Ten additional files, which later downloads fetched and `finish` made immutable |
| `rclone sync`, then `rclone check` | The sync exited with 0 and the check with 1. Without the prototype both exit with 0 |

So it makes ordinary updates publish bytes that their owner has overwritten. One name for each file would bound the space, but the next update would then drop the only copy.

**Not built:**

- Keeping the version outside the namespace for the retention period. It avoids those files, but staged files have no retention or restore, and the finish, purges and quotas would all have to cover it. The link would still have the wrong bytes, and nothing would tell the user to restore.
- Another time, size or digest for a link. A downloaded file has whatever time the gateway reported, `--size-only` ignores it, and a wrong size or digest fails every download. The fix accepts that for keys that write.

**Fix:** the link is [opaque](bug-links-look-like-copies.md) to a key that may change its target.

**Tests:** `tests/regressions/test_rclone_move_overwrites_target_of_compared_link.py` and `test_rclone_fast_list_move_replaces_link_target.py`.
