# Small files in the mount

## Reading: the problem

`tar c` of 3,000 files of 1 to 16 KiB read 607 to 660 files/s on an idle machine, and MooseFS 1,155. The target was three times that rate. The `fuse_request_send` tracepoint, joined with the system calls of `tar`, showed where a file's 1.5 ms go:

| Request | Files | Asked the site |
|---|---|---|
| LOOKUP | 61%: all but those of each directory's first `getdents` | Yes |
| OPEN | All | Yes, so that it never shows a replaced file |
| READ | All | Only if the order of the names is not that of the closes |
| GETATTR, because a read invalidates the access time | All | For the other 39%, whose listed attributes have no known age |

The first guess was that the bytes were missing. For a detector's numbered frames they were not: the read-ahead in close order already had them. Each file took two lookups at the leader, and each of those is two network round trips, because the leader confirms its leadership.

## Options

| Option | Verdict |
|---|---|
| Answer the OPEN from a lookup that was sent ahead | Not built. It would leave no round trip, but an open could succeed for up to 1 s after a deletion or a `chmod`, or return a replaced file |
| Answer the OPEN at once, and let the first READ wait for the check | Not built. A deleted file would fail with `EIO` instead of `ENOENT`, and cached pages need no READ |
| Always READDIRPLUS | Its attributes expire 1 s after the listing began, and `tar` reads a whole directory first. It also fills the node table for `find` |
| Let the mount `stat` ahead on itself, so that the kernel holds the names | Not built. A mount that is killed while it waits for its own answer cannot exit |
| Let the OPEN's answer renew the node's attributes | Built. It removes the GETATTR's round trip |
| List 32 entries ahead, and answer the LOOKUP from them | Built. It removes the LOOKUP's round trip, for one listing and one directory check in 32 files |
| Fetch the first blocks of the listed files | Built. It removes the READ's layout request and chunk reads from the path |

One lookup for each file remains: the OPEN must send its question after it has arrived. Only a lease would remove it, and the shards have none.

## What is fetched

A listing leaves its first 8 files in `ScanTable`. Three opens of consecutive files start the listing ahead, and only a READ at offset 0 starts the bytes. So `ls -l`, `find`, opens without reads and a second pass over cached pages fetch no bytes, and a skipped file restarts the count. Scans belong to directories, not threads, so that `for f in *; do cat $f; done` is one. There are at most 128, with 64 entries each, and their blocks share the budget of the read-ahead.

The test for needless fetches failed at first because of the older read-ahead in close order: two random reads at most 16 sequence numbers apart fetched up to 32 files. It now needs four such reads in a row.

## Why the answers stay the same

| Hazard | Rule |
|---|---|
| Bytes of a replaced or deleted file | Blocks are keyed by sequence number and creation time, and are reached only through an OPEN that the site has confirmed |
| `O_EXCL`, `mkdir` or a rename finds a name that was deleted | A LOOKUP does not tell its purpose. It gets a prefetched entry only if `/proc/TID/syscall` shows a `stat` or a read-only `open` |
| The kernel repeats an open after `ESTALE`, and gets the same entry | An entry answers one LOOKUP at most, and none after an OPEN of its name |
| The kernel checks prefetched permissions that have changed | The node remembers them. An OPEN that finds others at the site fails with `ESTALE`, once for each thread, and the kernel repeats its check. One flag for the node would have admitted a second user whose check preceded the first one's repetition |
| The kernel denies by prefetched permissions | It asks for the attributes first, and the site answers that |
| The name now has a directory or a symbolic link | The OPEN answered `EISDIR` or `EINVAL`, as it did for any name in the kernel's cache. It now answers `ESTALE` |
| Another directory has taken the path | Each page is followed by a check of the directory's identity |
| Staged and growing files | They are never part of a scan |

A `stat` can show attributes that are up to 1 s old, as after a listing. `tests/cluster/test_mount_scans.py` fails without the second, fourth and sixth rule.
