# An untraced writer was misjudged if it was reaped late

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** on a mount without `CAP_SYS_PTRACE`, a complete file was marked incomplete, and a killed writer's file kept its name, if the parent waited 2 s later.

**Cause:** `/proc` hides the exit code from such a mount, and a pidfd has it only after the reaping, for which the mount waits 1 s.

**Fix, in part:** the flags and pending signals of the thread that sends the FLUSH are public. Without `PF_SIGNALED` it has exited. With that flag and a pending fatal signal of the process it was killed. Waiting longer was rejected, because the parent may read the file before it reaps the writer.

**Not fixed:** a crash, and a thread that another one's `exit` has ended, both have the flag and no pending signal. The file is marked in both cases.

**Tests:** `tests/regressions/test_untraced_writer_is_misjudged_until_reaped.py`, whose second test is expected to fail.
