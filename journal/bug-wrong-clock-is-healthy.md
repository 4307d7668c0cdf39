# Health was `ok` while a wrong clock made reads and writes fail

**Found by:** an independent test with clock faults, by a model that wrote none of the code.

**Symptom:** with one server's clock 2 hours off, reads and writes failed, and `paldera status` showed no finding.

**Cause:** a capability expires after an hour by the wall clock, so the manual requires clocks that agree to well within that. Nothing checked the requirement.

**Fix:** heartbeats carry the wall time, and a difference of 10 minutes from the manager's is the warning `clocks_differ`, which names the server. The requests still fail, with an explicit error, until the clock is set.

**Tests:** `tests/simulation/clock_offset_test.cpp`.
