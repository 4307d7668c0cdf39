# One dataset took half of the full links

**Found by:** `BacklogTest.DatasetsShareFullLinksEquallyWhateverTheirFileSizes`, after [another fix](bug-client-uses-configured-map.md) had changed its random choices. It failed for 2 of 40 seeds.

**Symptom:** one of three datasets got up to 0.54 of the links for 20 s, and transfers took up to 8 s instead of 3 s.

**Cause:** whenever a server lacked the weights of the others, its dataset got the site's whole allowance of 12 MiB and queued it at once. That happened when datasets started together, and for a moment during a backlog.

**Fix:** slow start. Beyond 2 MiB, a dataset's allowance grows only by the bytes of its transfers that end. All shares of 50 seeds are then between 0.29 and 0.37.

**Failed attempt:** limiting only the start of a dataset left shares between 0.25 and 0.47.

**Cost:** a dataset that is alone reaches the whole allowance after three round trips.

**Tests:** that test, unchanged, and `TransferSchedulerTest.AllowanceGrowsOnlyByTheBytesOfEndedTransfers`.
