# A wait through a gateway succeeded for a file that a rollback had removed

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a file was put during a WAN cut, and a client waited for its dataset through a gateway. The primary was rolled back and the WAN healed. The wait succeeded, and neither site had the file. The native wait failed, as it should.

**Cause:** only the gateway knew the awaited event, and a rollback restarts it. The command line and the Python package then repeated the request with only the path.

**Fix:** the gateway sends the awaited events before it blocks. Once a repeated request has succeeded, the client also waits for each event that only an interrupted request had named, which fails if the history no longer has it. Repeating all events in the next request was rejected, because a beamline's backlog does not fit into a header. The messages need the parameter `awaited-events`, because earlier Python clients reconnect after any message but the last.

**Cost:** two more queries for a wait that blocks, and after an interruption up to one request for each dataset. Both the client and the gateway must have the fix.

**Tests:** `tests/regressions/test_gateway_wait_succeeds_after_rollback.py`.
