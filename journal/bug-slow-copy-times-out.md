# A CopyObject of over 60 s never succeeded with boto3

**Found by:** an independent test of the gateway, by a model that wrote none of the code.

**Symptom:** ten concurrent copies of 4.5 GB each timed out five times, and nothing was stored.

**Cause:** the gateway sent no byte until the copy had ended. An abandoned copy also continued, and took bandwidth from its repetition.

**Fix:** after 10 s, a copy, a part's copy or a completion starts its response and sends spaces, as S3 does. A failed write cancels it. Only botocore gets that: an error then has the status 200, and a client that missed it would delete the source of its move.

**Cost:** such a completion has no `x-paldera-*` fields, and botocore repeats even a permanent error.

**Test:** `test_slow_copy_gets_no_response` in `tests/regressions`.
