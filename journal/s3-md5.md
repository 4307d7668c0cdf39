# An MD5 for rclone

## Problem

`rclone check` exited with 0 for other bytes of equal size, and `rclone move --checksum` then deleted the only copy of a retake. rclone's S3 back end takes an ETag of 32 hexadecimal digits for the MD5. For any other ETag it sends a HEAD and reads `x-amz-meta-md5chksum`. An absent value counts as equal, and only an error counts as different. It also sends a HEAD for every modification time and after every upload, and nothing in the request says which of the three it needs.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Compute the MD5 at every close | It is serial, about 0.6 GB/s on a core, and impossible for out-of-order writes and multipart uploads without a second read |
| Make the ETag the MD5 once it is known | The ETag changes, which breaks `If-Match` in running downloads |
| A background pass over all files | Reads everything that nobody checks, and is absent exactly when a user checks a fresh upload |
| Return the value that rclone stores with a multipart upload | Unverified: rclone would compare its own claim with itself |
| Compute it for every HEAD | s3fs, boto3 and HDF5 would read a whole file in order to open it |
| Store it as an extended attribute | An event: it needs a write grant, shows in feeds, and North cannot write one |
| Compute it for the HEAD of a client that needs it, and store it in the entry, local to the site | Chosen |

The gateway records the digest with the servers' key, so a visitor with a read grant causes it and no client can forge it. Requests for one file share a computation, which outlives them: a 1 TiB file needs longer than rclone's timeout of 5 minutes, and its retries find it running. Hashing runs on worker threads, and the reads count as downloads. The verified `Content-MD5` of an rclone PUT is kept in memory for the HEAD that follows, and only that HEAD records it, so a PUT still has one commit.

The costs: rclone's first `sync` of a tree that it did not upload reads the tree. Since [a renamed rclone deleted a retake](bug-rclone-with-other-user-agent.md), an unknown client also reads a whole file to open it.

A lost file answers with an error although its digest may be known, because a match would let `rclone move` delete the last readable copy.

## Figures

One site of 7 servers at 2+3, one HTTP connection, three alternating runs, on a 32-core machine with a load average of up to 86. Milliseconds; medians of 500 requests for the small ones.

| Request | Before | After |
|---|---|---|
| PUT, 4 KiB | 9.4, 11.2, 12.7 | 9.3, 11.5, 8.5 |
| GET, 4 KiB | 1.3, 1.7, 1.4 | 1.7, 1.5, 3.0 |
| HEAD | 0.77, 0.70, 0.80 | 0.70, 0.69, 0.68 |
| PUT, 256 MiB | 2,015, 1,550, 1,950 | 1,504, 1,643, 2,679 |
| GET, 256 MiB | 600, 656, 588 | 501, 624, 550 |
| Four concurrent first HEADs with MD5, 256 MiB | | 836, 722, 780 |
| A later one | | 3.6, 2.7, 1.7 |
| HEAD of another file during the computation | | 1.9, 0.7, 1.2 |

PUT and GET send the same requests to the servers as before. The noise is too large to resolve a difference below tens of percent.
