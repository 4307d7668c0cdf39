# `wait --timeout 3` took 60 s through a gateway that had stopped answering

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** the manual gives a site that does not answer 10 s. The native protocol kept that limit, and `--endpoint` did not.

**Cause:** the client checked its deadline only between attempts, and each read had the connection's timeout of 60 s.

**Fix:** each read of a wait ends at the deadline, but gets at least 10 s. A limit on the whole request was rejected: a working gateway may need longer for a large directory, and sends a heartbeat every 2 s.

**Later fixes:** the command's first request, for the site's settings, still took 60 s. All commands share it, and a shorter limit would make them abandon a busy gateway, so only `wait` passes its deadline. The Python package took 21 s, because its sockets had a timeout of 20 s whatever the deadline. Both now follow the same rule.

**Tests:** `tests/regressions/test_gateway_wait_exceeds_timeout.py`. The tester paused the gateway after 1 s. The tests stop a proxy at a given message instead, so that their outcome does not depend on the command's start-up time.
