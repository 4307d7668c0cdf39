# A command waits for one silent server after another

**Found by:** the project's own test runs.

**Symptom:** `paldera status` gave no answer for 10 s after a rack was cut off. With two of ten servers paused, the slowest of 20 commands takes 9 s instead of 0.2 s.

**Cause:** `SiteConnection::call_any_server` doubles its timeout, from eight failure timeouts, with each server that does not answer, and skips only servers that its own copy of the map has as down.

**Not fixed.** Left to try: refresh the map after a timeout, and double the timeout only after every server has been tried. It was not built.

**Tests:** `tests/regressions/test_status_stalls_after_servers_fall_silent.py`, expected to fail.
