# One key's failed deletions displaced all other audit records

Known from reading the code, and confirmed by an independent test by a model that wrote none of it. 50,000 failed deletions with long paths rotated another proposal's record away in 87 s.

**Cause.** Rotation deleted the oldest file, whoever had written its records.

**Fix.** Before the oldest file is deleted, its records are grouped by access key and success. The smallest groups, up to half of the file, move to the next one. Omitting or counting failures was rejected, because successful deletions can flood the log too.

**Cost.** The oldest file can have 128 MiB, and a rotation reads it.

**Remaining.** A key can still displace its own records of the same outcome, and a larger group of another key that shares their file.

**Tests.** `tests/regressions/test_delete_key_rotates_audit_records_away.py`; `src/security/audit_log_test.cpp`.
