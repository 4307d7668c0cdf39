# `rclone move` omits the keys below a link

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a tree has the explicit directory `raw` and a deeper link to it. A move of the tree exits with 0, and the destination has the files only below `raw`. The link stays at the source. No bytes are lost.

**Cause:** rclone moves files while it is still listing. The link then leads to an empty directory, which has no keys.

**Attempt:** since [listings record aliases](bug-rclone-move-by-size.md), the move fails instead if it lists the link with a delimiter before the last file has gone. That does not help if it lists the link later, or with `--fast-list`, whose listing equals that of a purge.

**Why the guard cannot cover it:** the deletion cannot be refused, because [no index leads from a file to its links](bug-rclone-move-onto-link.md). The later listing is right, and equals that of a copy after an unrelated deletion. An error for every emptied directory below a link was not built: it would make every later copy or sync of such a tree fail.

**Fix:** the link is [opaque](bug-links-look-like-copies.md) to a key that may change its target.

**Test:** `tests/regressions/test_rclone_move_omits_keys_below_link.py`.
