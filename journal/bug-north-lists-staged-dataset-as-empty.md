# North's S3 listings omitted staged files without an error

Found by an independent test of the S3 gateway, by a model that wrote none of the code. The prefixes `work` and `work/frame_` of a staging dataset gave an empty 200. That a listing of the whole proposal omitted them was known.

**Cause.** Only an empty listing of exactly `dataset/` asked the primary.

**Fix.** Every empty dataset that a listing enters, and the dataset of every empty listing, is checked. Listings with a delimiter above the dataset are unchanged.

**Cost.** One call to the primary for each empty dataset. A recursive listing at North fails while it contains a staging dataset, or an empty one about which the primary cannot be asked.

**Tests.** `tests/regressions/test_staged_listing_at_north_is_empty.py`, `tests/regressions/test_proposal_listing_at_north_omits_staged_files.py` and `tests/interop/test_s3_staged_datasets.py`.
