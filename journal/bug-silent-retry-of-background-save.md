# Background saves of an open file failed silently

Found by reading the code. **Not fixed, only reported.**

**Cause.** A fragment that cannot be stored is sent again without limit, so the bytes are not in a draft "within about a second".

**Attempt.** No change can store bytes while the site cannot. Failing the file would turn an outage into a loss for a writer that is merely idle, and `fsync` and `close` already report the failure. The writer now logs the first failure of each file, and the manual states the condition. The log line has no test.
