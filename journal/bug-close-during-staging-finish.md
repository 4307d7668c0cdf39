# A close during the finish of a staging dataset kept nothing

Found by an independent test of recorded histories, by a model that wrote none of the code.

**Cause.** A writer saves its bytes under `.recovered/` only if the refusal says how long ago the dataset ended. The refusal of a dataset that was still being finished did not.

**Fix.** The leader adds the duration 0 to such a refusal. It is not stored, so this works in every format. A file that is begun during the finish is recovered too.

**Test.** `tests/regressions/test_close_during_staging_finish_keeps_nothing.py`.
