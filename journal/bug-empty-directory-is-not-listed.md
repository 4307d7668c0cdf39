# s3fs-fuse stopped halfway through the rename of a directory

Found by an independent test of the S3 gateway, by a model that wrote none of the code. It moved the files, left an empty subdirectory behind and failed with `Directory not empty`.

**Cause.** A listing never had the key `directory/`, so the client did not know of the subdirectory.

**Fix.** An explicit directory inside a dataset is listed as `directory/` while it is empty. Listing every directory would change the key count of every listing.

**Cost.** Listings of trees with empty directories have more keys.

**Tests.** `tests/regressions/test_s3fs_fuse_directory_rename_stops_halfway.py` and `tests/interop/test_s3_request_fields.py`.
