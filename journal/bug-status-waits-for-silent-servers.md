# A command waited for one silent server after another

**Found by:** the project's own test runs.

**Symptom:** `paldera status` gave no answer for 10 s after a rack was cut off. With two of ten servers paused, the slowest of 20 commands took 9 s instead of 0.2 s.

**Cause:** `SiteConnection::call_any_server` doubled its timeout, from eight failure timeouts, with each server that did not answer, and skipped only servers that its own copy of the map had as down.

**Fix:** after a timeout, the client asks the following servers for the map, 0.2 s apart, and repeats the call at the first that answers. A command therefore waits for at most one silent server. The call itself is not raced, because some methods, such as the creation of a key, are not idempotent.

**Tests:** `tests/regressions/test_status_stalls_after_servers_fall_silent.py`.
