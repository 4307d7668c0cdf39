# Proving holes

## Problem

A range with no extent was served as zeros. Only a read of a whole file compared the file's checksum, and only before
its last span. When a damaged table file hid extents, the mount and S3 ranges returned 60 MB of zeros without an error.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| Each extent names the end of its predecessor | A format change that leaves stored files unprotected, and a second write for each overwritten row |
| The record lists the holes | The same format change, and an unbounded record |
| Fold the extents' checksums and the zeros between them, and compare with the file's checksum | One pass over the layout, 512 extents per call, before a reader's first hole. A file without holes pays nothing |

## Details

- A flag "this file is proven" would be wrong: pages are evicted and fetched again, perhaps from another replica. The
  reader keeps the proven holes, 16 bytes each, and serves zeros only inside them.
- A failed proof is retried with a fresh layout like any failed read, so a change of leader ends it.
- A draft has no checksum yet. Its readers, the writer's read-back and the parts of a multipart upload, request only
  rows that they have committed, so any hole is an error.
- The proof is in `StoredFileReader`, through which the library, the mount, S3, relocation and replication all read.
