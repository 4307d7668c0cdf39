# A command waited for one silent server after another

**Found by:** the project's own test runs.

**Symptom:** `paldera status` gave no answer for 10 s after a rack was cut off. With two of ten servers paused, the slowest of 20 commands took 9 s instead of 0.2 s.

**Cause:** `SiteConnection::call_any_server` doubled its timeout, from eight failure timeouts, with each server that did not answer, and skipped only servers that its own copy of the map had as down.

**Fix:** after a timeout, the client asks the following servers for the map, 0.2 s apart, and repeats the call at the first that answers. A command therefore waits for at most one silent server. The call itself is not raced, because some methods, such as the creation of a key, are not idempotent.

**Remaining:** that one wait is 4 s. The slowest command took 4.7 s, and 5.1 s at a load average of 200, against the test's limit of 5 s. Left to try: prefer the server that answered when the client connected.

**Tests:** `tests/regressions/test_status_stalls_after_servers_fall_silent.py`, which is still expected to fail at times.
