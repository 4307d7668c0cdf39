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

## Reading: measurements

A virtual machine with 32 cores ran nothing else, and the versions alternated for three rounds. The loads are those of `measure_mount.py archive`, and every byte was compared. In the second round of 0.6.0 and `ced8cb26`, the virtual cores waited 1,262 s for the host's; those figures are in parentheses and decide nothing. They waited 686 s in the first round of the new code, which shows only in its last run of closes. Temporary switches turned single changes off. In random order, the older mount read from the new servers.

| `tar c`, files/s | Closed in name order | Closed in random order |
|---|---|---|
| 0.6.0 | 579, (193), 556 | |
| `ced8cb26` | 621, (236), 559 | 449, 475, 439 |
| The OPEN renews the attributes | 654, 653, 626 | |
| With the scans too | 789, 836, 799 | 740, 781, 759 |

That is 1.35 and 1.7 times the rate. **The target of three times was missed.** The guess had been two times, from the count of round trips, which left out what the local requests cost on this machine:

| System call, traced | Median, µs | Mean for each file, µs |
|---|---|---|
| `openat`, with the OPEN's lookup | 701 to 777 | 805 to 907 |
| `read` | 127 to 143 | 197 to 227 |
| `fstatat` with a LOOKUP, for 62% of the files | 105 to 117 | 76 to 83 |
| `fstat` | 46 to 52 | 77 to 93 |
| `close` | 55 to 62 | 75 to 82 |

Three times the rate leaves 550 µs for a file, and the OPEN alone takes longer. Without it the rest would give about 2,200 files/s. So the target needs an open that does not ask the site, which means a weaker promise or leases.

## Writing

`tar x` had become 17 to 24% slower with [the exact close](last-close.md). In the trace only the `openat` had grown: its LOOKUP is followed by the commit of the claim. The third commit, the publication, runs beside the next file's LOOKUP. On a busy machine the servers used 20 ms and 299 context switches for each file, against 13 ms and 196 in 0.6.0.

| Option | Verdict |
|---|---|
| Return from CREATE before the claim is committed | Two hosts could both succeed with `O_EXCL` |
| Answer the LOOKUP of an `O_EXCL` open with `ENOENT`, and check during the CREATE | The name may be a directory in a symbolic link's target, which would then be reported missing |
| Let the claim replace the lookup | The claim checks neither the directory's identity nor whether North has released the name |
| Commit the claim during the LOOKUP, which the site still answers | Built as commit `cce05fbf`, and withdrawn |

A claim is made early if the same user has created a file in that directory within 1 s, and `/proc/TID/syscall` shows an open with `O_CREAT`. The CREATE takes it, after all of its former checks. If none follows within 100 ms, because the name was a missing directory of the path or the kernel refused, the claim is discarded. Until then another mount cannot create that name, and a create or rename on the same mount waits. Its test fails without the discard and without the wait.

| `tar x` in the same rounds | Files/s |
|---|---|
| 0.6.0 | 334, (87), 287 |
| `ced8cb26` | 273, (85), 241 |
| Without early claims, in random order | 242, 267, 253 |
| With early claims | 275, 289, 294 |

The early claim gains 14%, which is about 60% of the loss. Of the remaining 3.4 ms, the `openat` takes 1.4 and the `close` with its append and seal 1.6. The claim now competes with the previous file's publication, which it used to follow; that was not measured apart.

**It was withdrawn**, because a claim is not free of effects. An independent test, by a model that wrote none of the code, found two wrong answers. An `open` that failed with `ENOENT` made a removed dataset again, without its mode, since a claim creates a missing dataset. And a create took the claim of an earlier, failed call, and so succeeded in a dataset that had been finished in between. Each needed another special case.

The same test showed an older form of the first: a create in a cached subdirectory of a removed dataset fails with `ENOENT`, and makes the dataset again. That is open.

## Closes into one dataset

Earlier comparisons had put `measure_one_dataset.py closes --files 150000` 4 to 10% below 0.6.0. That did not repeat. Each round ran it twice, and four of the 18 runs, during which the host withheld the cores, gave 17,200 to 26,300 files/s and are left out:

| | 1,000 closes/s | The leader's µs for each |
|---|---|---|
| 0.6.0 | 49.4, 53.1, 46.2, 47.7 | 18.7, 17.7, 20.4, 19.5 |
| `ced8cb26` | 51.9, 50.4, 50.0, 51.0, 54.2 | 18.2, 19.1, 19.1, 18.1, 17.1 |
| With a faster search for unknown fields | 54.0, 45.2, 47.0, 46.9, 51.6 | 16.4, 20.9, 19.3, 20.1, 17.7 |

A run lasts 3 s, and its rate is that of the leader's thread, which varies by 20% between clusters of one version. No interval of 200 ms showed a stall. Profiles of the two versions had 5,845 and 5,340 samples in their busiest threads, and no function differed by more than 2% of the thread. Applying commands is half of it, and `DiscardUnknownFields()` 5.5%. Commit `7bb2e010` replaced that by a walk over only the fields that can hold messages. The last row shows no gain, so it was reverted.
