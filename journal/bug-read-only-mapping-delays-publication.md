# A viewer's read-only mapping let the last close return before the publication

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** another mount got `ENOENT` for the closed file in 5 of 10 tries, and a file that was closed later could get the earlier sequence number.

**Cause:** every shared mapping counted as a reference that can write, so the publication was left to RELEASE.

**Fix:** if all shared mappings of the file in a process are read-only, the mount reads `smaps`, whose flag `mw` tells whether `mprotect` may make one writable.

**Cost:** for such a process, `smaps` walks its page tables.

**Tests:** `tests/regressions/test_read_only_mapping_delays_publication.py`; `src/fuse/process_inspection_test.cpp`.
