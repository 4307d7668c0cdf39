# A walk called a tree complete although North was rolled back during it

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** in 7 of 18 runs, `get -r`, `verify` or `manifest export` omitted remote-safe files of one dataset and exited with 0.

**Cause:** a walk checks a dataset's copy and then lists it. The restored site answered the repeated listing from its older prefix.

**Fix:** the check returns the site's last event, and the dataset's first page must include it. The later pages were already tied to the first. A server of 0.6.0 returns no such event.

**Rejected on paper:** reading the position in the client costs a request for each dataset, and misses the events that arrive while the check waits.

**Test:** `RejoinTest.ListingOfACheckedDatasetFailsAfterARollbackOfNorth` covers the check and the listing. No test of the suite covers their use by the commands, because it would have to stop one between two requests.
