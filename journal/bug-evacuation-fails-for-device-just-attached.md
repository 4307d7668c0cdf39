# `device replace` failed for a disk that had just returned

Found by a run of the test suite, in which `test_replace_releases_absent_disk` failed after it had passed in every earlier full run. Beside a build it failed 24 of 48 runs. The command exited with "the device cannot be evacuated: server primary-00 has no device a6d7e3bb233a8abb", although `paldera status` showed that device.

**Cause.** The status has a server's devices from its last heartbeat. The evacuation is checked against the stored map, which the manager changes afterwards. A request in between got a permanent error. Likewise, `device evacuate` just after `device add` could call the old disk the server's last.

**Wrong guess.** The run's log was cut before the error, and the test's `empty_device` looked racy: a write of the server between its two truncations would leave a disk that is not blank. All 24 failures were the other race.

**Fix.** While the map lacks an attached device of that server, the check answers `kUnavailable`, which the client retries. `declare-dead` also looks devices up in the map, but only those of a server that is down.

**Cost.** The request waits for one change of the map.

**Tests.** `ChangePolicy.DeviceEvacuationIsRetriedWhileTheMapLacksAnAttachedDevice`, and the unchanged `tests/regressions/test_replace_releases_absent_disk.py`.
