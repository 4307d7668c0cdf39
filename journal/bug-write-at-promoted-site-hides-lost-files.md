# A write at a promoted site makes its dataset's lost files "not found" (open)

**Found by:** an independent test of histories and roles, by a model that wrote none of the code.

**Symptom:** North never got a dataset. After the promotion its files give exit status 4. After one `put` into that dataset they give 3, and `verify` succeeds.

**Cause:** the write makes a new dataset, which counts as complete although its parent may lack events.

**Not fixed.** A change was drafted, and neither completed nor tested: an open dataset whose entry is implicit gives its parent's answer for unknown names, until `mkdir -p` or `finish`. It would leave `verify`, and every dataset that `mkdir` makes, as they are, and the mount could create no file in such a dataset. The manual calls a dataset that was created at North complete, and recommends `mkdir` to make its names free.

**Tests:** `tests/regressions/test_write_at_promoted_site_hides_lost_files.py`, expected to fail.
