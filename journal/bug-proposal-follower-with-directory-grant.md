# The follower of a proposal omits a dataset that its key reads in part (open)

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a key reads one dataset and a directory of another. `get -r` of the proposal fetches both. `follow --output-directory` exits with 0 without the second.

**Cause:** the follower learns of datasets from the proposal's events, and the shard hides the creation of a directory above a grant.

**Left to try:** show that event, since a listing shows the directory too. No attempt was made yet.

**Tests:** `tests/regressions/test_follow_proposal_omits_dataset_with_directory_grant.py`, expected to fail.
