# `sync --delete` deletes the target of a link that it keeps

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** the stored link `best` leads to `frame7`, and the source has only `best`. The sync exits with 0, and `best` is 409 `UnresolvedLink`. The source keeps its bytes.

**Cause:** the client takes the link for an unchanged object, and deletes its target.

**Attempt for the aws cli:** its user agent names the command. The listing of a sync recorded [the aliases](bug-rclone-move-by-size.md) of the listed files that its key may delete, and the sync's deletions checked them. That stopped this case, but [refused ordinary syncs permanently](bug-link-guard-refuses-ordinary-updates.md), and was undone. The listing does not show whether the sync is a download, and the deletion does not show which tree was listed.

**Other clients:** that guard does not carry over. s5cmd's `sync --delete` sends the listing and deletion of its `rm` with a pattern, and `rclone sync --fast-list --size-only` those of a purge. Each repetition would record the aliases again, so neither client could delete a tree with a link to one of its directories.

**Fix:** the link is [opaque](bug-links-look-like-copies.md) to a key that may change its target.

**Tests:** `tests/regressions/test_sync_deletes_target_of_kept_link.py`.
