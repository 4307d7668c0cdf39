# North filled up with the purged files of several datasets

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** four datasets each had 48 MB of purged files before a kept one. North, with 188 MB, copied them, and all four stayed held back.

**Cause:** the [first fix](bug-north-fills-with-purged-files.md) compared each dataset's backlog alone with North's free capacity.

**Fix:** North compares the primary's whole backlog, and the dataset's if the primary's manager does not answer within 5 s.

**Cost:** one call across the WAN for each page of events that has a purged file.

**Test:** `tests/regressions/test_purged_files_of_several_datasets_fill_north.py`.
