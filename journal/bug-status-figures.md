# The status showed wrong figures and claims

**Found by** a check of the status page in a browser, by a model that wrote none of it.

**How it showed.** Each row is a fault of its own, and concerned `paldera status` and the metrics too where they have the figure.

| Shown | Cause | Fix |
|---|---|---|
| "Every dataset that this key can read is remote-safe" beside a staged file | The report lists backlogs, and staged files are in none | It says that no dataset has a backlog, and that staged files are not remote-safe |
| "Admission is open" while too few servers had flash | Servers without flash were counted | They are not |
| Ingest while three paused servers let nothing be saved | Admitted bytes were counted | They are not counted while fewer than k+m servers can take a chunk |
| No stall during a new beamline's first file | Reports for beamlines that the map does not list were dropped | They count without a name |
| No forecast for 42 s after an idle minute, and one at 0 B/s | The trend's window kept the idle samples | 15 idle seconds empty the window, and [3 s without ingest](bug-forecast-outlives-ingest.md) end the forecast |
| Two of five bursts in the plot | A sample was the rate of one instant | It is the interval's mean |

**Fix.** See the table. The ingest rate still counts admitted bytes. Counting published bytes was rejected, because a large or staged file would show as nothing and then as a spike.

**Cost.** A stall with enough servers up can still show the bytes that were admitted before it.

**Tests.** `src/manager/site_status_test.cpp`, `LevelTrendTest.FollowsABurstAfterAnIdleMinute` and `StatusPage.EmptyLagReportDoesNotCallStagedFilesRemoteSafe`.
