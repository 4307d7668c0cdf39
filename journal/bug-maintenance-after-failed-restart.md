# A server that dies during its restart was thought to stay in maintenance

**Found by:** a review of the code and the journal, by a model. The report is wrong.

**Claim:** a server that dies between claiming its restart and restarting stays in maintenance, and its chunks are not rebuilt.

**Evidence:** that lasts only for the maintenance's duration, as for any server in maintenance. `has_maintenance_expired` does not look at the claim, and `end_expired_maintenance` clears it with the mode. Until then a segment that misses another chunk is still rebuilt. This is from the code: no test kills a server between the two steps.

**Tests:** `HardwareChange.MaintenanceSuspendsTheRebuildUntilItExpires` and `HardwareChange.MaintenanceDoesNotDelayASegmentAtMarginOne` cover a server that dies in maintenance.
