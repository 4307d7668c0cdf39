# A reconciliation finished a dataset with an outdated link and mode

**Found by:** an independent test of the operator's tools, by a model that wrote none of the code.

**Symptom:** the primary was rolled back to before the finish of a staging dataset. After `admin reconcile`, a link had its older target, and a file its older mode 0644 instead of the remote-safe 0600.

**Cause:** only a file displaced a staged entry. A staged file with the same bytes, or a staged directory, was kept with its attributes.

**Fix:** a link displaces a staged entry too, and a staged entry that is kept gets North's attributes.

**Cost:** one lookup for each link, and one request for each staged entry whose attributes differ.

**Test:** `tests/regressions/test_reconcile_freezes_outdated_staged_link.py`.
