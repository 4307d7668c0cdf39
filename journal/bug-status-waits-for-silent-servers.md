# A command waited for one silent server after another

**Found by:** the project's own test runs.

**Symptom:** `paldera status` gave no answer for 10 s after a rack was cut off. With two of ten servers paused, the slowest of 20 commands took 9 s instead of 0.2 s.

**Cause:** `SiteConnection::call_any_server` doubled its timeout, from eight failure timeouts, with each server that did not answer, and skipped only servers that its own copy of the map had as down.

**Fix:** after a timeout, the client asks the following servers for the map, 0.2 s apart, and repeats the call at the first that answers. A command therefore waits for at most one silent server. The call itself is not raced, because some methods, such as the creation of a key, are not idempotent.

**Second fix:** that one wait is 4 s, and a new client chose its first server at random, so the slowest command still took up to 5.1 s. Before its first such call, a client now selects a server of its own site in the same way. Preferring the seed that had answered was rejected, because a seed's address need not be that of the map.

**Cost:** one round trip for each client. A server that falls silent after it has answered still costs one timeout.

**Tests:** `tests/regressions/test_status_stalls_after_servers_fall_silent.py`.
