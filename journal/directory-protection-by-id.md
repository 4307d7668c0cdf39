# Directory protection by id

## Problem

A directory's mode may be all that keeps other users from a file. While the file is deleted, or open on a mount, other clients can remove, rename and re-create its directories. Formats 3 to 6 recorded the mode and owner of a removed directory by path. Independent tests by models found five leaks in turn, and two fixes caused the next one:

| Leak | Why a record by path fails |
|---|---|
| A directory is removed, made with 0755 and removed again; a restore or a close then makes it with 0755 | The second removal overwrites the record |
| Keeping the stricter record gave a directory to its former owner | One record cannot be right for two deleted files |
| A restore into a directory that a user has made again exposes the file, or gives a file without a stored owner to that user | No directory is missing, so no record is read |

## Options

| Option | Verdict |
|---|---|
| Make every re-created directory private | Misses a directory that a user has made, and locks out a group after a plain `rm -r` and `restore` |
| Refuse `rmdir` while a file is open in it | A commit for each create, and no help for restores |
| Copy the ancestors' modes into each deletion | Misses a `chmod` between the deletion and the `rmdir` |
| The mount looks its ancestors up after a failed commit, and repeats it with expected entries | Built in format 5. It needed up to 8 rounds, and could not see the recorded modes |
| Name the ancestors by id, and decide in the state machine | Chosen |

## As built

A deletion and a mount's commit carry the ids of the file's directories, from the dataset's root down. A removed directory leaves its last mode and owner in the record of the event that created it, so there is no new table, and a trim removes it.

`plan_ancestors` compares the ids with those on the path. If the file's directory is the same, nothing else is read. A missing directory is made with the access of its id. If a present one differs, the result also depends on the directories above the dataset, from which entries inherit, and whose entries are in other shards. The mutation then returns `BLOCKER_ANCESTORS`; the leader reads both chains with `GetDirectoryAccess`, once for each request and dataset, and submits it again.

A restricted file stores its former owner, because it would otherwise inherit the new directory's. A directory whose access is unknown, as after a trim, counts as private.

## Cost

A few bytes in each deletion and each commit of a mount. A restore into a replaced dataset takes one more commit for each batch. A restore makes a dataset's root by id too. For a mount's commit it cannot, because the first segment allocation can create it without naming a file; the comparison then protects the file.
