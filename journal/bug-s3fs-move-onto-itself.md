# s3fs's `mv` of a large file into its own directory deleted it

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** `mv("DIR/volume.h5", "DIR/")` of over 150 MiB succeeded, and the file was gone.

**Cause:** s3fs copies such a file in parts. Only CopyObject [required metadata](bug-move-onto-itself-deletes.md) for a copy onto itself.

**Fix:** a part records the entity tag and offset of its source. The completion of an upload whose parts are all ranges of its own object, in order, is 400 without metadata, and discards the upload. For aiobotocore it is always 400, because s3fs can be configured to send metadata with every upload. A part without a range does not count: s3fs starts an append with one, and may append nothing.

**Cost:** a copy in parts cannot remove all metadata, nor change any with aiobotocore. CopyObject does the latter at any size.

**Tests:** `tests/regressions/test_s3fs_move_into_own_directory_deletes_large_object.py`; `test_multipart_self_copy_needs_metadata_only_for_all_ranges_in_order` in `tests/interop/test_s3_request_fields.py`.
