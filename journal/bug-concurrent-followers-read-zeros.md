# Two followers of a staged file read zeros

**Found by:** an independent test, by a model that wrote none of the code. With two or more readers on one host, `read` returned zeros from the old end of the file to the end of that page.

**Cause:** the kernel fills the last page with zeros. When a reply has a larger size, it sets the size first and drops the pages afterwards. Another reader copies the old page in between.

**Rule:** no reply has a larger size while a page that was filled for the smaller one can be cached. A node that follows an append keeps `max_reported_size`, until a GETATTR has invalidated that page (`report_appended_size`).

An invalidation makes the kernel ignore the size in the reply to that GETATTR, so the read that caused it would return 0. A `FUSE_NOTIFY_STORE` of the last byte sets the size. The first attempt stored no byte, which the kernel ignores: followers that polled every millisecond passed, but one that read once after each append never saw any. A lookup never returns a node that has followed an append, so an open does not depend on these steps.

| Option | Verdict |
|---|---|
| `direct_io` for every reader of a staged file | A request for each small read, and no cache across opens |
| Store the appended bytes by a notification | The kernel sets the size first there too |
| **Invalidate one page first** | Chosen |

The first two were not built.

**Cost:** two notifications and a read of one byte for each append that a reader follows, and a later open does not share that reader's cached pages. The invalidation waits for a READ of that page, so a mount that is killed at that moment needs `umount -f`. A stop waits for it.

**Tests:** `test_concurrent_followers_read_no_zeros` and `test_first_read_after_the_attribute_lifetime_returns_the_append` in `tests/cluster/test_mount_staging.py`.
