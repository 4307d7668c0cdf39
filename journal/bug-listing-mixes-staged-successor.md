# A listing mixed a removed dataset with its staged successor

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. A manifest had 3,000 files of the first and one of the second. A test of histories saw the same through S3.

**Cause.** The shard replaced the requested sequence number before it checked that it still had that state.

**Fix.** It checks first, and the listing fails.

**Tests.** `tests/regressions/test_listing_mixes_dataset_with_its_staged_successor.py` and `tests/regressions/test_listing_mixes_removed_and_staged_dataset.py`.
