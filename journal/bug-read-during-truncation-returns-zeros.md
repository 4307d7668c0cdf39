# A read during a truncation on the same mount returned zeros

Found by a stress test of the fixes to the mount's names, in which six processes wrote, read and renamed two staged files. A reader got 100 zeros of a file that had only ever held `x`. The previous release does the same.

**Cause.** The kernel takes the new size only when the truncating thread runs again. A READ that was answered before that came back short, and the kernel filled the page with zeros up to its old size. It ignores the size that a short read implies while a truncation is in progress.

**Fix.** Reads of the node wait from the truncation until that thread has slept again, which it does at the latest on the locked page of such a read. FUSE has no notification for this. Failing the read was rejected, because the kernel passes that error on, and the old bytes are no longer at hand.

**Cost.** If the thread goes on computing, the reads of other threads wait for up to 1 s. A thread that does not run for a whole second can still let zeros through.

**Test.** `test_read_during_a_local_truncation_returns_no_zeros`, which failed in both of its forms before the fix.
