# A closed proposal accepted the completion of a multipart upload

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** an upload whose parts preceded the closing replaced a staged file, and another created a dataset.

**Cause:** the shard took a completion for the close of an open file, which a closed proposal accepts. An upload has no lease, and lasts 7 days.

**Fix:** the shard's leader refuses a write that names parts. A check in the gateway was rejected, because the cluster map announces a closing only briefly.

**Cost:** an upload that has all of its parts at the closing can be completed only after `admin proposal open`.

**Test:** `tests/regressions/test_closed_proposal_accepts_multipart_completion.py`.
