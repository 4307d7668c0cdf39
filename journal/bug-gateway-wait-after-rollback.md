# A wait through a gateway succeeds for a file that a rollback has removed (open)

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a file is put during a WAN cut, and a client waits for its dataset through a gateway. The primary is rolled back and the WAN heals. The wait succeeds, and neither site has the file. The native wait fails, as it should.

**Cause:** only the gateway knows the awaited event, and a rollback restarts it. The command line and the Python package then repeat the request with only the path.

**Left to try:** send the awaited events to the client at the start of the stream, and have it repeat them. No attempt was made yet.

**Tests:** `tests/regressions/test_gateway_wait_succeeds_after_rollback.py`, expected to fail.
