# The follower of a proposal omitted a dataset that its key read in part

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a key read one dataset and a directory of another. `get -r` of the proposal fetched both. `follow --output-directory` exited with 0 without the second.

**Cause:** the follower learns of datasets from the proposal's events, and the shard hid the creation of a directory above a grant.

**Fix:** the shard shows the creation and the removal of a dataset that contains a read grant. A listing shows that directory too.

**Cost:** none. A key that has no grant on a direct entry of a directory of datasets is still refused its events, with an error.

**Tests:** `tests/regressions/test_follow_proposal_omits_dataset_with_directory_grant.py`.
