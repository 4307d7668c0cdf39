# A part that ended after the abort held the quota

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** the part got 200, no upload was listed, and a PUT into the empty proposal was refused for 7 days.

**Cause:** UploadPart checked its upload only before the body.

**Fix:** it checks again after it has saved the part, and discards that if the upload has ended. An abort lists the parts again after it has discarded the upload's own draft, so one of the two sees the part. A gateway that fails between those steps still leaves the part until it expires; a condition in the shard's log would need a new format.

**Cost:** one more read of the shard for each part and each abort.

**Test:** `tests/interop/test_s3_unfinished_writes.py`.
