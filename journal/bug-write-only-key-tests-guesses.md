# A key without a read grant could confirm guesses of a file

Known from reading the code, and confirmed by an independent test by a model that wrote none of it: `ConfirmFileRange` identified one of 100 guesses.

**Cause.** The comparison needed only the write grant. The checksum in a lookup or in a mutation's result, and the text of a refused close, answered the same question.

**Fix.** Without a read grant, only the key that stored a file may compare it or see its checksum. The inode has that key in format 3; for older files the first segment's key counts.

**Cost.** Another key without a read grant cannot repeat an upload, nor can the same key after an older file has been compacted or restored.

**Remaining.** A write grant on a staged file still shows its checksum, which a writer needs to change it. A close over a lost or just deleted file can still tell whether the checksums are equal.

**Tests.** `tests/regressions/test_write_only_key_tests_guesses_of_file.py`; `src/metadata/service/client_claims_test.cpp`.
