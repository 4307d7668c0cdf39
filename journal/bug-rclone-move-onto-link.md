# `rclone move` onto a link to its source deleted the only copy

Found by an independent test of the clients, by a model that wrote none of the code. With `selected/frame.h5` a link to `../raw/frame.h5`, `rclone move raw selected` copied nothing and deleted the file. In a staging dataset it could not be restored.

**Cause.** S3 shows a link as an object with its target's size, time and digest, so rclone finds the destination identical. Its DELETE is an ordinary one.

**A wrong conclusion.** The bug was first left open, because refusing the DELETE seemed to need an index of all links that lead to a file. Such an index cannot be kept: a link's target changes with every rename on its path, in any dataset. But rclone is only misled by a link that it has compared, and it compares with a HEAD.

| Option | Verdict |
|---|---|
| Give the link another time | rclone then finds equal digests, tries to set the time, and deletes the source even if that fails |
| Give it another digest, or none | Every check of a linked tree fails, or the digest counts as equal |
| Remember the HEAD in the gateway | The DELETE may reach another gateway |
| Record it as an empty draft | Drafts are refused in finished datasets and closed proposals |
| Record it with the file's name in the shard | Chosen. The others were not built |

**Fix.** In format 4, a HEAD through a link that gets an MD5, by a key that may delete the target, first records its path with the target. A DELETE by such a client resolves the last four recorded paths again, and is 409 `ObjectHasAlias` if one still leads to the file. Only servers can read the paths, and the error names a link only to a key that may read it.

**Cost.** A commit for each such HEAD, and a lookup for each DELETE by rclone. After rclone has compared a link, it cannot delete the target before the link. `--size-only`, `--use-server-modtime` and `--ignore-existing` make rclone skip the comparison, as they do for any other file.

**Tests.** `tests/regressions/test_rclone_move_onto_link_deletes_target.py`; `test_file_that_was_compared_through_a_link_is_deleted_only_after_the_link` in `tests/interop/test_s3_links.py`.
