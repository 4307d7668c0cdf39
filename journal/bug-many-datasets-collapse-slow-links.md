# Many datasets collapsed replication on very slow links

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** with 200 backlogged datasets on links of 500 kB/s or less, requests between the sites timed out, replication used a fifth of the rate, and a restarted primary waited minutes for its comparison.

**Cause:** the datasets together may queue 12 MiB on the links, and each may have one piece in flight however small its share. Both bounds are in bytes. At 400 kB/s the first alone is 30 s, the timeout of a request, and a failed attempt copies its files again.

**Fix:** the datasets of one server that have less than an eighth of the site's weight also share a `WanWindow`. It starts at 1 MiB, grows while it is used and transfers take under 4 s, and shrinks above 8 s. Datasets with priority, and sites with few datasets, do not use it.

| Files in 200 datasets | Part of the links' rate, before | After |
|---|---|---|
| 40 kB | 16% | 74% |
| 800 kB | 28% | 71% |

These are single runs of the simulator: the bytes that are acknowledged in the first 4 minutes, on two links of 200 kB/s.

**Rejected:** a smaller allowance for the site. It would not bound the one piece of each dataset.

**Cost and limits:** the first large backlog of many datasets after a server's start has a slow start. Each server may still have one piece in flight, and the pages of events are outside the window.

**Tests:** `SlowLinkTest.ManyDatasetsUseMostOfTheRate` and `CongestedRestartTest`.
