# `admin export-unreplicated` aborted at a removed dataset

**Found by** an independent test of the operator's tools, by a model that wrote none of them. It was new in format 3's release.

**Symptom.** At a fenced site the export ended with exit status 4 at a dataset whose removal had not replicated, and omitted all later datasets.

**Cause.** The client looks the directory of a removed dataset up, in case it was made again, and expected "not found". A fenced site gives no such answer. Any dataset's error then ended the walk.

**Fix.** The fenced site's refusal counts as a miss there. The export reports a dataset that fails, and continues with the others.

**Test.** `tests/regressions/test_removed_dataset_aborts_export_at_fenced_site.py`.
