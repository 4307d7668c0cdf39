# ESTALE reached programs without a fault

**Found by:** the project's own test runs.

**Symptom:** an open for writing, a rename or a link of a staged name failed with `ESTALE` while another host kept replacing that name. Six processes on two mounts got it in 26 of 3,100 calls.

**Cause:** the mount answers `ESTALE` if the name has another file than at the kernel's lookup, and the kernel [repeats a call only once](staged-files-in-the-mount.md#seeing-the-last-close).

**Fix:** the mount remembers the thread that it has answered `ESTALE`. That thread's next lookups of the name take the write lease of what they find, so the repeated open succeeds whatever happens to the name, as on a local disk. A repeated create that finds the name taken opens the file, if the caller owns it.

Six processes that only wrote and renamed two names on two mounts got `ESTALE` in these opens:

| Step | Errors |
|---|---|
| Only the lookup takes the lease | 18 of 1,116 |
| The create opens an existing file | 6 of 1,127 |
| It waits for a local writer of that file | 5 of 2,637 |
| The name is that of the thread's lookup, not the node's | 5 of 3,081 |
| More than two lookups take a lease. The guess that the kernel makes two was wrong | 0 of 2,972 |

A repeated hard link that loses the race again links the file that has the name by then, if the caller owns it or it has the owner, group and mode that the kernel has checked. A link of a descriptor has the same node in both attempts, and never does that. A rename or removal in a sticky directory is repeated with the present files if they have the same owners, and for the directory's owner, whom the sticky bit does not restrict, with any files. The tests of the other cases therefore give the directory to another user.

**Remains:** `ESTALE`, without any change, for these calls and for a create if they meet another user's file, for a create that meets one that this mount keeps writing, and for a repeated open that is delayed by over 1 s. The kernel has not checked that user's file, and a request has neither the caller's other groups nor its capabilities, so proceeding could bypass a permission. Reading them from `/proc` was rejected: they can differ from those of the call, as with io_uring or overlayfs, and the mount cannot repeat the checks of a security module.

**Cost:** a lease that the kernel does not use lasts 1 s, and other hosts get `EBUSY` meanwhile.

**Tests:** `tests/regressions/test_replaced_staged_name_gives_estale.py`, `test_link_of_replaced_staged_name_gives_estale.py`, `test_rename_in_sticky_directory_gives_estale.py` and `test_link_of_a_replaced_descriptor_never_links_the_replacement`. In `test_replacement_by_another_owner_gives_estale.py`, the test of the caller's own directory passes, and the other is expected to fail. `test_opens_for_writing_do_not_fail_while_both_hosts_replace_the_name` passed 25 of 25 times at a load average of about 60 on 32 cores. With one mount paused for 1.1 s again and again, 7 of 4,036 opens of its workload failed, so it keeps its mark, and `test_delayed_open_of_replaced_name_gives_estale.py` shows that case. A longer lifetime would only move that limit, and refuse other hosts for as long after every open that the kernel has denied.

The link test failed once with `ENOENT` at a load average above 200, and passed four times at about 130. That was not traced. The same race on a local disk gave `ENOENT` in 146 of 66,743 calls.
