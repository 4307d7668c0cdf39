# S3 copies filled the holes of a sparse file

**Found by:** an independent test of the S3 gateway, by a model that wrote none of the code.

**Symptom:** the copy of a file of 512 MiB with 2 MiB of data filled a small site, and failed with `SlowDown`.

**Cause:** CopyObject and UploadPartCopy appended every byte that they read.

**Fix:** they write only the source's data ranges, and then set the size.

**Cost:** one more pass over the source's layout. The zeros are still streamed within the gateway, because a requested SHA digest needs them.

**Tests:** `tests/interop/test_s3_sparse_copies.py`.
