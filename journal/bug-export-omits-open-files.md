# `admin export-unreplicated` silently omitted the synced bytes of open files

**Found by** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom.** Within a minute of a fenced site's start, the export exited with 0 and lacked a file that had been synced and not closed.

**Cause.** Such a draft gets its name below `.recovered/` only when its lease ends, and the export did not look at the count of drafts.

**Fix.** It names each dataset with open files, exports the rest, and exits with 1.

**Test.** `tests/regressions/test_export_omits_synced_draft.py`.
