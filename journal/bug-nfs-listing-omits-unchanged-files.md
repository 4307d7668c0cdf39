# A listing through NFS omitted unchanged files

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** through nfs-ganesha on a read-only mount, 32 of 3,000 unchanged files were missing beside deletions of others, and the listing failed beside an ingest.

**Cause:** an offset was an index into one handle's snapshot, and an NFS server opens the directory anew for each request.

**Fix:** on a read-only mount the upper half of an offset is the id of its listing. The mount keeps the snapshot and the start of the current page of recent listings, or the page itself for a staged directory, which has no snapshot. An unknown offset is `ESTALE`. So was at first every offset in an earlier page of a staged directory; that page is now read again, and accepted if a checksum of its names is unchanged. A hash of the name as the offset would need no state, but the site lists in the order of names. Writable mounts keep small offsets, since they cannot be exported.

**Cost:** up to about 10 MB outside `memory_budget`. Each request of the server reads one page, where it read all pages up to that one.

**Tests:** `tests/regressions/test_nfs_listing_omits_unchanged_files.py`.
