# A read returned zeros during a stalled truncation

**Found by:** a review of the code, by a model.

**Symptom:** none was seen. A truncating thread that is not scheduled for 1 s leaves the old size in the kernel, which then fills a short read with zeros.

**Cause:** reads waited until that thread had slept again, or for 1 s in case it went on computing.

**Fix:** the second condition is now 100 ms of the thread's CPU time, from `/proc/PID/schedstat`, so a thread that does not run never ends the wait. A kernel without that file keeps the timeout.

**Cost:** such reads wait for as long as the thread is starved.

**Tests:** `ThreadProgress`. No test stalls a real thread there: a signal does not stop it inside the kernel, and starving it needs real-time priorities on a shared machine.
