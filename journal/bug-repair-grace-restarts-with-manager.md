# Each new manager started `repair_grace` again

**Found by** an independent test of partitions and clocks, by a model that wrote none of the code, and a check of the status page in a browser.

**How it showed.** With the manager paused for 3 s in every 12 s, a dead server's chunks were not rebuilt in four times `repair_grace`. The status page said "down for 0 s" after each change.

**Cause.** Only the manager knew since when a server was down, and a new one counted from its own start.

**Fix.** Every server notes on its monotonic clock when its map first shows another as down, and continues from there if it becomes the manager.

The first design stored a wall time in the map. It was dropped before it was written: servers that are marked down while a whole site shuts down would be past their grace at the next start, and it would order events by two hosts' clocks.

**Cost.** A manager whose own process started after the failure counts from that start.

**Tests.** `ManagerService.NewManagerKeepsTheDownDuration` and `test_manager_change_restarts_repair_grace.py`.
