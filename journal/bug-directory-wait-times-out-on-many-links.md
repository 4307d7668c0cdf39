# A gateway's wait times out on a directory with many links (open)

**Found by:** an independent test of [the wait for link targets](bug-directory-wait-ignores-link-targets.md), which caused it, by a model that wrote none of the code.

**Symptom:** eight concurrent waits of one key, each for 10 s, time out on a remote-safe dataset with 5,000 links. They took 0.09 s before.

**Cause:** `add_tree_links` admits 2,000 links per second for each key. The search ends with the request, and a repeated request starts it again.

**Left to try:** let the search continue while it makes progress, or resume it in the next request. No attempt was made yet. The change stays, because without it the wait succeeds although linked files are not remote-safe.

**Test:** `tests/regressions/test_directory_wait_times_out_on_many_links.py`, expected to fail intermittently.
