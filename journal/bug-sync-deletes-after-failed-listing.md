# `sync --delete` deleted files of its destination after a failed listing

**Found by:** a study of the clients, and the analysis of [the order of escaped keys](s3-key-encoding.md).

**Symptom:** with a wrong secret, `s5cmd sync --delete` emptied its mirror. `aws s3 sync --delete` deleted `µ` after a first page of Latin-1 names, and then failed at the page that had it.

**Cause:** without `--exit-on-error`, s5cmd 2.3 stops only for the codes `AccessDenied` and `NoSuchBucket`. The aws cli deletes while it lists, and the gateway checked the order of only one page.

**Fix:** s5cmd's failed listings have the code `AccessDenied`. Their status stays, so it still repeats a 503. For `aws s3 sync`, a page that ends at the first of a group of keys with an escape or another 4-byte character checks the rest of that group, which is where a smaller key can follow.

**Cost:** the aws cli's sync lists such a group twice. Other programs with the AWS SDK for Go v1 get s5cmd's code.

**Remaining:** s5cmd also ignores a listing that gets no response, or a proxy's error. The gateway has no part in those (`test_s5cmd_sync_empties_destination_without_gateway`, expected to fail).

**Tests:** `tests/regressions/test_sync_deletes_files_after_failed_listing.py`.
