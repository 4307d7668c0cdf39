# `rclone move --size-only` onto a link deleted the only copy

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** the destination is a link to the source. The move exits with 0, and the file is deleted. Outside staging datasets it can be restored.

**Cause:** rclone decides from the listings alone, so no HEAD records [an alias](bug-rclone-move-onto-link.md).

**Fix:** a listing for such a client records the alias of each key that is, or lies below, a link before it returns the page. That includes links that cannot be followed, except loops, because rclone deletes those in the same way.

Recording in every listing would keep a purge from ever completing: each attempt would cancel the releases of the previous one. A purge lists without a delimiter from above both keys, so such a listing records nothing, with one exception. It can be the destination of a move with `--fast-list` whose source lies inside it, and the target's path then ends with the key's relative path.

| Other option, not built | Why |
|---|---|
| A listing records only new aliases, and cancels no release | After any refused deletion below the link, a later move deletes the file in its second attempt |
| One record with the linked directory | A release concerns one file, and each deletion would look up all ancestors |

**Cost:** a commit for each such key: `rclone size` of 5,000 files below a link took 2.1 s instead of 0.6 s, in one run on a shared machine. Such a listing fails while the shard cannot commit. After any `rclone copy` through a link, rclone cannot delete the target before the link, which widens [an open refusal](bug-rclone-move-of-linked-tree.md).

**Remaining:** without any link, such a move deletes a local source if the stored file has other bytes of its size. It sends only a listing, which must show the true size, and the gateway never sees the deletion (`test_rclone_move_by_size_deletes_uncopied_source`, expected to fail).

**Tests:** `tests/regressions/test_rclone_move_by_size_deletes_link_target.py`; `test_move_that_compares_only_listings_deletes_nothing` and `test_purge_deletes_a_tree_that_was_listed_through_links` in `tests/interop/test_s3_links.py`.
