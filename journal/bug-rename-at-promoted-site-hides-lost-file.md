# A rename at a promoted site makes lost files "not found"

**Found by:** an independent test of dataset lifecycles across two sites, by a model that wrote none of the code.

**Symptom:** a dataset was aborted with an open file, so its names were not sealed, and the lost primary then recovered that file. At the promoted site it gave exit status 4 until an ordinary key renamed another file. Then it gave 3, and `get -r` called the dataset complete.

**Cause:** a rename in a finished or aborted dataset seals its names, as does a repeated `finish`. The promoted site took its own seal for the lost primary's.

**Fix.** In format 5, an incomplete replicated dataset begins no seal until an admin key's `finish` or a handover. A first fix kept the seal and stored a local mark, which a new replica would not have got.

**Tests:** `tests/regressions/test_rename_at_promoted_site_hides_lost_file.py`.
