# A key without a read grant read the files that it had stored

Found by an independent test of the servers' guards, by a model that wrote none of the code. A draft named rows of an earlier segment, and its layout carried a capability for them.

**Cause.** A commit could name any range of the key's segments.

**Fix.** In format 3 a segment records its last writer's client id and first offset, and a user's new extent outside that assignment gets `kSealed`. Refusing all sealed segments would reject ordinary late commits.

**Cost.** 20 bytes for each segment.

**Tests.** `tests/regressions/test_write_only_key_reads_closed_files.py`; `src/metadata/service/client_claims_test.cpp`.
