# `ESTALE` and `EBUSY` reach programs that race for staged names

Known from the mount's own stress tests. This is the first attempt; [the second](bug-estale-for-replaced-staged-name.md) fixed the opens.

**Cause.** The kernel looks a name up, opens the inode, and repeats both only once after `ESTALE`. The mount can make the second attempt succeed only by holding the lease of the file that the second lookup will find.

**Fix.** An open of a node that a newer version had displaced spent the retry without taking that lease, and now takes it. An open that reached a file which the same mount was writing failed with `EBUSY`, and is now repeated. Removals and renames are repeated within the mount.

**What it left.** If the name was given to another file during both attempts, the call still failed with `ESTALE`, and changed nothing. Six processes that only wrote, read and renamed two names got it in 16 of 1,544 calls on two mounts, against 53 of 3,674 before, which is no clear gain. On one mount it was 1 of 1,327, and no `EBUSY`, against 2 and 6 of 3,018. Opening by id instead of by path would not end this, because another host can also write that file between the lookup and the open. It seemed that the lookup cannot take the lease, because it does not know that an open for writing follows.

**Test.** `test_opens_for_writing_do_not_fail_while_both_hosts_replace_the_name`.
