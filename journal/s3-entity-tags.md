# Entity tags are identities

Files that end in their own CRC have equal checksums, and the ETag was the checksum and the size. A review of each comparison in the gateway found:

| Comparison | Fault | Change |
|---|---|---|
| Repeated PUT, copy, or completion over an existing file | None: a server compares the bytes | |
| `If-Match`, `If-None-Match`, `If-Range` | After a deletion and a retake, ranged downloads mixed two files and caches kept the old one | A version in the ETag |
| A part that was uploaded twice | The completion took the older one | The newest counts |
| A completion whose upload is unknown | It succeeded if any file of that size and checksum had the name, even after an abort | The file, or an empty draft, records the upload id |

For the conditions:

| Option | Verdict |
|---|---|
| Add the version to all ETags | Changes those of existing objects |
| Fail `If-Match` for a name that once had the same tag | The shard forgets purged files, and s3fs could never read a file that was put again |
| Add it if the site's format was 2 when it stored the entry | A replaced replica would give old files other tags than the primary |
| Add it if the file's event says so | Chosen. The sites differ only for files that North stored before its own upgrade |

`If-Modified-Since` had the same fault: an older file that was renamed onto a name, alone or with a directory, kept the time of its close. Checking the ancestors in the gateway would have added calls to every read, and would not have fixed listings, which `aws s3 sync` compares. The shard now returns the last rename along the path, and reads the ancestors only if a directory of the dataset was renamed after the file got its name.

An old tag never matches a new file, so only two files of format 1 could still share a tag, until [they got versions too](bug-format-1-entity-tags.md). Equal bytes under two names no longer have equal ETags; `x-paldera-checksum` and the MD5 serve that comparison.
