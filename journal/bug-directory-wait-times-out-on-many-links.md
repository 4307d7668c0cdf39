# A gateway's wait timed out on a directory with many links

**Found by:** an independent test of [the wait for link targets](bug-directory-wait-ignores-link-targets.md), which caused it, by a model that wrote none of the code.

**Symptom:** eight concurrent waits of one key, each for 10 s, timed out on a remote-safe dataset with 5,000 links. They took 0.09 s before.

**Cause:** `add_tree_links` admits 2,000 links per second for each key. The search ended with the request, and a repeated request started it again.

**Fix:** the search continues past the timeout until the key's searches have visited no entry for 10 s. Every 10 s it checks the paths that it has found, and times out if one is not remote-safe. Resuming in the next request was rejected, because that can reach another gateway.

**Cost:** a wait for a large remote-safe tree can exceed its timeout by the duration of the search, which is as slow as before.

**Test:** `tests/regressions/test_directory_wait_times_out_on_many_links.py`.
