# A late RELEASE ended the lock of a new descriptor

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a process read the start of a locked file, closed it, and opened and locked it again. In 16 of 30 rounds another process then got the same exclusive lock.

**Cause:** the kernel names the owner of a `flock` or an OFD lock by the address of the open file. The next `open` reused that while read-ahead delayed the RELEASE, which then removed the whole owner.

**Fix:** each locked range remembers the handle through which it was locked last, and a RELEASE ends only its own. Using the handle as the owner would do for `flock`, but a request does not tell an OFD lock from a process's lock, which spans handles.

**Tests:** `LockTableTest.LateReleaseKeepsTheLockOfANewDescriptionWithTheSameId`.
