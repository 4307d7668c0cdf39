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
| List an object with the size of the target's text, whose GET fails | Chosen. The client copies the rest and exits with an error. It is 409, because Zarr takes 404 for a chunk of fill values |

A link `l` to a directory sorts before `l.txt` at the shard, and its keys `l/...` after it. The walker holds such links back. A page that resumes at `l.txt` has passed the link, so it asks the shard about each prefix of the name that is followed by a byte below `/`. That keeps the continuation token free of further state.

Deleting `latest/f` could delete the target, the link, or nothing. The first makes `aws s3 rm --recursive` delete outside its prefix, the second removes other keys, and the third reports a false success. It is refused.

## Links for keys that write

A resolved link has its target's size, time and digest, so a client takes it for an independent copy. `rclone move` onto it only deletes the source, and a sync keeps the link while it deletes or replaces the target. Three releases recorded each compared link with its target, and refused the target's deletion ([the first entry](bug-rclone-move-onto-link.md)). That depended on the user agent, cost a commit for each listed key, needed ten further fixes, and left [a loss](bug-rclone-move-replaces-link-target.md): the gateway never sees the deletion of a local file.

The rule now needs no state. A link is followed only for a key that can change neither a link of the chain nor anything at or below the target, so no client sees a copy that it can invalidate. The cost is that a writer downloads linked trees with a second key. The shard still applies the old records, for replay and for gateways of 0.6.0. A wait for remote safety follows every link, because waiting for more is safe.

What a link that is not followed looks like decides whether a client skips an upload over it:

| Answer | Result |
|---|---|
| Listed with time 0, HEAD is 409 | Those two upload. rclone takes the present time after a failed HEAD, so `rclone move --update` deletes every source, however new |
| Time 0 in the listing and in HEAD, with the MD5 of the link's text | Every upload replaces the link. But an independent test showed that `rclone delete --min-age 30d` then deletes new links, and that `rclone copy --max-age 1d` omits them and exits with 0 |
| The link's own time in both, with that MD5 | Chosen, because a false time only moves the failure to another option. `aws s3 sync` skips an older file of equal size, and `rclone move --update` deletes an older source, as they do for any object |

In the other direction, `rclone move --update` deletes a source link whose name the destination has, which loses no file's bytes. Two links of equal length can have equal times, so the nanoseconds of rclone's `x-amz-meta-mtime` come from the text's checksum.

## Implicit directories

After s3fs removed a tree, its prefix still existed, so the next `put` went one level deeper.

| Option | Verdict |
|---|---|
| Hide empty directories in listings | No race, but one recursive search for each common prefix, across shards |
| Remove empty parents at every deletion | `rm -r` through a mount would fail at its `rmdir` |
| Remove empty parents after an S3 deletion, if they are flagged as implicit | Chosen |

The gateway reads first, so most deletions have no second commit (10.3, 11.7 and 12.4 ms, against 10.3, 11.7 and 6.9). The shard checks the flag and the emptiness again when it applies the removal, and a concurrent close makes its parents again. A dataset's flag is in its parent's shard, so the two cannot be checked together: if the entry has become explicit by the second step of the removal, that step makes it again. A finished dataset stays, since its removal would reopen the name for writes.
