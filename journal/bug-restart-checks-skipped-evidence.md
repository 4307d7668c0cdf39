# A rolling restart lost a disk of every server, and a repeated maintenance was not checked

Found by an independent test, by a model that wrote none of the code.

1. One disk of each running server lost its owner. `admin restart` restarted all seven, each without that disk, and exited with 0.
2. For a running server in maintenance, `maintenance start` said "can be stopped" while another server was dead and segments were degraded. A resumed `admin restart` took the same path.

**Cause.** The restart compared only the configured paths, and did not look at the devices afterwards. A request for the mode that a server already had returned before the checks.

**Fix.** Before a restart, the server tests that it may read and write the path of each working device. `server --check` cannot do that, because it does not know which devices have already failed, and those must not prevent a restart. The command also stops if a device that worked before is failed or absent afterwards, which covers servers of 0.6.0 and other causes. A repeated request for maintenance skips the checks only if the server is down.

**Test.** `test_a_rolling_restart_stops_at_a_device_that_cannot_be_opened`, and `IncompleteReplica.RepeatedMaintenanceIsCheckedUnlessTheServerIsDown`.

**Cost.** The maintenance of a running server cannot be extended while a new one would be refused.

A second independent test interrupted the command while a server restarted without a disk. The repetition called that server unchanged and continued. It cannot know which devices had failed before, so it now stops once at any failed device of that server: `test_a_resumed_restart_stops_at_a_device_that_has_not_returned`.
