# A repeated completion of an empty upload failed

Found by an independent test of the S3 gateway, by a model that wrote none of the code. Of overlapping completions over an existing empty object, a quarter were 404 or 400.

**Cause.** The shard accepted the identical file and discarded the parts before the gateway had recorded the completion.

**Fix.** An empty upload first publishes exclusively. If the name exists, it publishes again without naming its parts, which the gateway discards after its record. Never naming the parts, as first proposed, would let a completion succeed after an abort.

**Cost.** One more commit in that case.

**Tests.** `tests/regressions/test_repeated_empty_completion_is_no_such_upload.py`.
