# `rclone move` of a tree with a link to one of its directories does not complete (open)

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a tree has `run/frame` and the link `latest` to `run`. A move of the tree copies both keys, and every attempt to delete `run/frame` is 409 `ObjectHasAlias`. So is that of a `sync` into the tree, and that of a purge if the link is, for example, `run` to `archive/run`. Nothing is lost, and the error names the link. Release 0.4.0 completes these commands.

**Cause:** each attempt lists and compares `latest/frame` again, which cancels the [release of its alias](bug-refused-deletion-removes-alias.md).

**Attempt:** a release by rclone acted at once. The move completed, but one rclone's refused deletion of `latest/frame` then let another's `move run latest` delete the only copy. It was undone.

**Why both cannot hold:** an attempt of this move lists `run/` and `latest/`, and requests the deletion of both keys. Those are also the requests of `move run latest` beside `delete latest`, where the deletion of `run/frame` must fail. Only the number of processes differs. rclone sends no process identity, two processes can share a key and a host, and a load balancer can share connections between them. The refusal is the lesser harm.

**Since links are [opaque](bug-links-look-like-copies.md):** the move cannot copy the keys below the link either. The link is an object, so rclone can delete it first, and the move then completes.

**Test:** `tests/regressions/test_rclone_move_after_copy_never_completes.py`, expected to fail.
