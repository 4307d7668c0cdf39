# A call on the mount reached whichever entry had its path

Found by independent tests of the mount, of partitions and of guards, by models that wrote none of the code.

- `rm -rf` of a `cp -al` snapshot deleted the originals.
- A shell in a directory that another host had renamed read and deleted the files of the directory that took its name.
- `fchmod` changed the file that had replaced the descriptor's.
- An `unlink` that had timed out deleted a file that was saved later.
- The listing of a renamed directory ended early with success.
- While a directory was renamed on the same mount, its files were `ENOENT`, and a closing file was published at the old path.

**Cause.** The kernel checks permissions on inodes, but the mount sent paths from its node table, and nobody compared the entry at that path with the node. Hard links share a node, which every lookup moves. A rename reached the table only after the site had committed it.

**Fix.**

- Removals and renames build their path from the directory and the name.
- Every mutation and lookup names the entries that it expects (`expected_entries.h`), and a mismatch is `ESTALE`. Before format 3 the mount looks them up first, which leaves a window of one round trip.
- `getattr` of a directory that has lost its path is `ESTALE`, and so is its listing: `readdir(3)` takes `ENOENT` for the end. A page without a snapshot is followed by a lookup of its directory. That alone failed `ls` of an absolute path within 1 s of a replacement, because the kernel repeats no read, so `opendir` checks too. That at first also refused a directory that the same mount had removed, which a later independent test found.
- `PathLocks` orders renames with the calls and closes at or below their two paths. One lock for each dataset was rejected, because a throttled close would then stop the whole dataset behind any rename.
- A staged file that was renamed elsewhere is found by its id, so `fchmod` and `link` still work. A removal or rename that loses the race for a staged name is repeated with the present file, unless a directory is sticky and that file has another owner.

The close of a new file at first expected nothing, because a refusal would cost the file its name. It now [follows its directory](bug-open-file-published-at-old-path.md).

**Cost.** A directory that was renamed elsewhere stays stale for those inside it. A rename waits for the calls below it. A listing takes two more round trips. Before format 3, each lookup takes a second one, and each change one to four.

**Tests.** `PathLocksTest`, `tests/cluster/test_mount_identity.py`, and in `tests/regressions`: `test_unlink_removes_another_hard_link.py`, `test_working_directory_follows_name_to_another_directory.py`, `test_fchmod_changes_the_file_that_replaced_it.py`, `test_timed_out_unlink_deletes_later_file.py`, `test_listing_of_renamed_directory_ends_silently.py`, `test_file_is_absent_while_its_directory_is_renamed.py` and `test_close_during_directory_rename_publishes_at_old_path.py`.
