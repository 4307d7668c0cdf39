# A name reservation created a directory that North called absent

**Found by:** an independent test of the core, by a model that wrote none of it.

**Symptom:** a finished dataset was removed during a WAN cut. A close that was not the last, of a file that was still open below it, created its directory again, and North answered "not found" for that directory.

**Cause:** a [reservation creates its missing directories](bug-removed-directory-ends-reservation.md), but did not check for a vacated name or an unacknowledged removal, because it had bound no name before.

**Fix:** it checks the directory as `mkdir -p` does.

**Cost:** such a close waits for North, and fails during a cut, as the last close would. The mount saves the bytes in the draft all the same.

**Test:** `tests/regressions/test_reservation_binds_unreleased_directory.py`.
