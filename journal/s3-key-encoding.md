# S3 keys for names that are not UTF-8

A name in the store is any sequence of bytes. A key must be UTF-8, and in a listing without `encoding-type=url` it must be valid in XML. [Replacing bytes lost subtrees](bug-listed-key-does-not-name-its-entry.md).

| Option | Verdict |
|---|---|
| Require `encoding-type=url` | botocore replaces the invalid bytes after decoding, and rclone spells them in its own way and lists that prefix |
| Fail a listing that has such a name | `s5cmd sync --delete` takes a failed listing for an empty one, and deletes its whole mirror |
| The exact key in hexadecimal in `NextMarker` | Repairs only the paging |
| U+EF00 + b for the byte b, and for each byte of a character in that range | Chosen. It changes no other key, and needs no state |

**One key for each name.** If two keys named one entry, a sync would upload it under one and delete it under the other. So an escape that the encoder does not produce is refused, and an upload needs the key that its client's listings show. Control characters have two keys, because botocore lists them unescaped and has always been able to store them; the user agent says which one an upload needs. Escaping them for botocore too would need no user agent, but `aws s3 sync --delete` would then delete the files that it had stored. Reads and deletions accept either key.

**Order.** The shard sorts by name, and the byte 0xB5 sorts before `µ` while U+EFB5 sorts after it. Sorting by key would need a scan of the directory for each page. Only the aws cli relies on the order, so a page of its kind is 409 if its keys and the next one are not sorted. If the two groups of names meet only on a later page, its `sync --delete` can have deleted files of its destination before that error. The source keeps them.
