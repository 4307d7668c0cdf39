# Symbolic links and directories in S3

## Links

`aws s3 sync` exited with 0 and left out `scan_master.h5 -> series_1_master.h5`, because listings skipped links.

The gateway resolves links with the caller's key, and only after the literal path has failed, so reading a file costs nothing more. A miss costs one more lookup, of its parent (1.2 to 1.6 ms for a 404, against 1.1 to 1.6 before; method in [s3-md5.md](s3-md5.md)). Resolving at the shard was rejected because targets lie in other shards.

For a link that cannot be followed:

| Option | Verdict |
|---|---|
| Omit it | An absolute link through a mount point looks dangling to the gateway although the key may read its data, and the copy would lack it silently |
| Fail the listing | One bad link would make the whole dataset unreadable |
| List an empty object | s3fs reads an object of size 0 without a request |
| List an object that is not empty, and whose GET fails | Chosen. The client copies the rest and exits with an error. It is 409, because Zarr takes 404 for a chunk of fill values |

A link `l` to a directory sorts before `l.txt` at the shard, and its keys `l/...` after it. The walker holds such links back. A page that resumes at `l.txt` has passed the link, so it asks the shard about each prefix of the name that is followed by a byte below `/`. That keeps the continuation token free of further state.

Deleting `latest/f` could delete the target, the link, or nothing. The first makes `aws s3 rm --recursive` delete outside its prefix, the second removes other keys, and the third reports a false success. It is refused.

## Links for keys that write

A resolved link has its target's size, time and digest, so a client takes it for an independent copy. `rclone move` onto it only deletes the source, and a sync keeps the link while it deletes or replaces the target. Three releases recorded each compared link with its target, and refused the target's deletion ([the alias guard](bug-rclone-move-onto-link.md)). That left [a loss](bug-rclone-move-replaces-link-target.md): the gateway never sees the deletion of a local file.

Prototypes of 0.6.0 ran 50 cases with rclone 1.60 and 1.73, the aws cli, s5cmd and s3fs:

| Links are | Losses | Wrong results | Cost |
|---|---|---|---|
| As in 0.6.0 | 12 | 4 | |
| Unresolvable for writers, without the guard | 9 | 4 | Writers cannot read them |
| Never listed or followed | 4 | 12 | Every download silently omits them |
| Objects that hold their text | 3 | 6 | Every download silently has that text |
| Opaque, with the guard (chosen) | 0 | 0 | Writers cannot read them |

Refusing to change a target needs an index of its links, or [refuses ordinary updates](bug-link-guard-refuses-ordinary-updates.md).

### The rule that failed

The second row was built in full first. The gateway followed a link only for a key that could change neither the link nor anything at or below its target, showed any other link with the size of its text and its own time, and dropped the guard. The guess was that no client could then see a copy that it can invalidate. It added losses:

- rclone can have a key for each side. A move onto links that a read-only key resolves deleted their targets, which the guard had prevented.
- The files below `work/raw -> ../scan/raw` left the listing, so `sync --delete work scan` deleted them.
- A link was newer than most sources, so `rclone move --update` deleted those without an upload.

### Opaque objects

So no object leaves a listing, and the guard stays for every key. What the object looks like decides whether a client skips an upload over it:

| Answer | Result |
|---|---|
| HEAD fails | rclone takes the present time, so `rclone move --update` deletes every source. 0.6.0 did that at dangling links. So HEAD is 200 for all that is listed, also for a link that leaves the key's grants |
| The link's own time | `rclone move --update` deletes an older source without an upload |
| Time 0 (chosen) | Every upload replaces the link. But `rclone copy --max-age 1d` omits a new link and exits with 0, and `rclone delete --min-age 30d` deletes it. rclone reads one time for both purposes, so no answer serves both, and this one loses no file's bytes. `test_rclone_age_filter_omits_opaque_link.py` shows it |

The `ETag`, the MD5 and [the size above the target's](bug-opaque-link-ends-early.md) derive from the object's path. A file has that size by an accident of 1 in 4,096, which matters only to clients that compare nothing else. Whether an object is opaque is one function of the key, the links and the target (`src/s3/opaque_objects.cpp`), so the listing and HEAD agree. A wait for remote safety follows every link, because waiting for more is safe.

### What the 50 cases missed

A larger matrix combined 20 arrangements of links with these clients, their options, one and two keys, and staging and immutable datasets. It found one more loss. With `selected/best -> ../raw/frame7`, `sync --delete selected raw` of the aws cli and of s5cmd cannot copy the opaque `best`, and deletes `frame7` all the same. With a resolved link, the copy and the deletion race. rclone deletes nothing after an error.

Their recursive listings now record the aliases of opaque objects, and their next deletion of a target is refused. Refusing only that one keeps [other syncs](bug-link-guard-refuses-ordinary-updates.md) possible: they succeed when repeated, while this sync lists the link again. It costs a lookup for each key that these clients delete. The aws cli deletes while it lists, so a link on a later page comes too late (`test_aws_sync_deletes_target_of_link_on_later_page.py`). Only an index from files to their links, across shards, would cover that.

With that change, 3,624 cases of the matrix lost no bytes, and none exited with 0 and a wrong result: 1,580 succeeded, and 2,044 ended with an error.

### What stays open

An independent test then found these cases, which `tests/regressions/test_s3_clients_misjudge_links.py` shows. Each remedy was rejected by analysis, and none was built.

| Case | Remedy | Why not |
|---|---|---|
| `rclone sync --delete-before` deletes the target of a link in a directory that only the source has | Record the aliases of the whole subtree at each listing with a delimiter | Listing one directory would read the tree. The exact remedy is the index from files to links |
| s5cmd's sync cannot replace an immutable link, and deletes its target. The source still has the bytes | Record aliases also if the listing includes the target, [as for the aws cli](bug-sync-deletes-target-of-immutable-link.md) | s5cmd lists alike for `rm`, so removing a tree with links would fail |
| `rclone copy --update` keeps a stale copy of an opaque link | A later time | `rclone move --update` would delete sources without an upload |
| A sync deletes a link to a directory whose keys it excludes | Do not list the link itself | A move that has emptied the directory would [omit the linked keys](bug-rclone-move-omits-linked-keys.md) and exit with 0 |
| rclone lists such a link as one file | 404 for its HEAD | rclone would take the present time, and `move --update` would delete a source of that name |

The requests of rclone 1.73 (`--dump=headers`) show that no answer can separate these cases from legitimate ones. Their header fields are the same too.

| Commands | Requests until the client decides | Needs |
|---|---|---|
| `copy --max-age` or `copy --update` from `selected`; `move --update` into it | `HEAD selected`, a listing of `selected/`, `HEAD selected/best` | A recent time for the copy, and an old one for the move, which otherwise deletes its source |
| `lsf -R dirs/latest`; `move --update` of a file `latest` into `dirs` | `HEAD dirs/latest`, which the move sends after a listing, at any gateway | An error for the listing, and a time for the move |
| `sync --delete-before deep raw`, with the link in `deep/sub` | Listings of `raw/` and `deep/`, and `DELETE raw/frame`. None names `deep/sub` | A refusal, but success if `deep/sub` has no link, which only a search of the source's tree or an index of links can tell |

Two more remedies were considered and not built. A second, unreadable key with the link's real time would make the filtered copies fail, and a key inside a directory link's prefix could replace the object `latest`. Both list keys that lead to no entry, which syncs and purges then delete, and which name filters treat otherwise than the link. For the link on a later page, the first page of an `aws s3 sync` could search the whole prefix. Every upload with a delete grant would then list its destination twice, and time out above 1.2 million keys.

## Implicit directories

After s3fs removed a tree, its prefix still existed, so the next `put` went one level deeper.

| Option | Verdict |
|---|---|
| Hide empty directories in listings | No race, but one recursive search for each common prefix, across shards |
| Remove empty parents at every deletion | `rm -r` through a mount would fail at its `rmdir` |
| Remove empty parents after an S3 deletion, if they are flagged as implicit | Chosen |

The gateway reads first, so most deletions have no second commit (10.3, 11.7 and 12.4 ms, against 10.3, 11.7 and 6.9). The shard checks the flag and the emptiness again when it applies the removal, and a concurrent close makes its parents again. A dataset's flag is in its parent's shard, so the two cannot be checked together: if the entry has become explicit by the second step of the removal, that step makes it again. A finished dataset stays, since its removal would reopen the name for writes.
