# A device that was rolled back by a moment counted as protection

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a flash device returned to its contents from just before a close. `stat` reported the full margin for the file, although one of its cells was gone. Reads returned the right bytes. A read, the drain or scrub found the cell later.

**Cause:** each health check reread only the newest written block and that of the previous check. A rollback escaped if it spared the second, and another write preceded the next check.

**Fix:** a server remembers 32 bytes of every write, and the next check, within about 2 s, reads each of those blocks back. The newest one is also read at later checks, because a rollback that undoes any checked write undoes that one too. The device is then attached again and reconciled.

An earlier pass left this open with the argument that any periodic check leaves an interval, and that closing it doubles the flash traffic. One block for each write suffices, because a rollback undoes whole writes.

The first version failed a device with one slow unreadable sector: while the check waited for it, no other transfer completed, so the read timed out. An existing unit test showed that. The check now reads the first block once a second while it waits.

**Cost:** one read of 4 KiB for each write, eight at a time. On a disk that is one more seek for each write. It was not measured.

The first fix skipped a write that began with 32 zero bytes, as the part of an append in its second allocation unit can. The sample is now the write's first 32 aligned bytes that are not all zeros, and reading zeros there always counts as a rollback. A write of nothing but zeros is compared once, but is not kept as the newest.

**Not covered:** a write whose sample equals the bytes that it replaced.

**Tests:** `tests/regressions/test_briefly_rolled_back_device_counts_as_protection.py`, `DeviceSetTest.DetectsRollbackOfOneAppendBetweenOtherWrites`, `MonitoredDeviceTest`.
