# A reader reported data loss for intact data after its chunks had moved

Found by an independent test of the core, by a model that wrote none of the code. A reader that had read backwards failed after an evacuation.

**Cause.** It had eight overlapping layout pages. Each retry dropped one, so the retries ended before the layout was fetched again.

**Fix.** `invalidate_page` also drops the older pages that overlap the stale one. Dropping all pages was rejected, because concurrent spans would drop each other's fresh pages.

**Cost.** None.

**Tests.** `test_stale_layout_pages_report_data_loss.py` in `tests/regressions`.
