# S3 keys for names that are not UTF-8

A name in the store is any sequence of bytes. A key must be UTF-8, and in a listing without `encoding-type=url` it must be valid in XML. [Replacing bytes lost subtrees](bug-listed-key-does-not-name-its-entry.md).

| Option | Verdict |
|---|---|
| Require `encoding-type=url` | botocore replaces the invalid bytes after decoding, and rclone spells them in its own way and lists that prefix |
| Fail a listing that has such a name | `s5cmd sync --delete` takes a failed listing for an empty one, and deletes its whole mirror |
| The exact key in hexadecimal in `NextMarker` | Repairs only the paging |
| U+EF00 + b for the byte b, and for each byte of a character in that range | Built first. `s5cmd sync` quotes the characters that are not printable, so it got 404 for every such key. Names with these private-use characters, which 0.6.0 served, lost their keys |
| A marker and two hexadecimal digits | A prefix or a delimiter could end within an escape |
| rclone's spelling, `‛B5` | rclone has stored such names literally, so two entries would share a key |
| U+10600 + b | Chosen. These 256 letters of Linear A are printable, and have no case and no decomposition. It changes no other key, and needs no state |

No encoding keeps the key of every valid name, since each short UTF-8 string is one. Names with these letters are the price: they can be read, but not written through S3. An escape has 4 bytes, so a download to a local disk fails for a name with more than 63.

**Escaped keys are read-only.** The first rule let every request use an escaped key, and refused an upload under another key than the listed one, which the user agent decided. The guess was that a sync stops deleting after a failed upload. [It deleted and renamed files](bug-sync-deletes-escaped-key.md): the aws cli does not stop, and rclone uploads under a valid spelling of its own. Now a key with an escape changes nothing, whichever client sends it, and any other key stands for its own bytes, as in 0.6.0. Allowing it to create a file was rejected: a local name with such a letter would be stored as another name, which its client could not delete. An escape that the encoder does not produce is refused for reads too.

**Order.** The shard sorts by name, and the byte 0xB5 sorts before `µ` while U+106B5 sorts after it. Sorting by key would need a scan of the directory for each page. Only the aws cli relies on the order, so a page of its kind is 409 if its keys and the next one are not sorted. For its `sync`, the gateway also [checks the later pages](bug-sync-deletes-after-failed-listing.md) that can hold an inversion.
