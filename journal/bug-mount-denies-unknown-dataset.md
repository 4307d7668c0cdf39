# After a promotion the mount said `ENOENT` for a dataset that only the lost primary knew

Known from the developers' notes; the promise check had been changed to avoid the mount there.

**Cause.** A lookup cannot tell `mkdir` from `stat`, so the name was called free to let `mkdir` work.

**Fix.** The exception is removed, and the promise check reads through the mount again.

**Cost.** A new dataset on the mount needs a finished parent, or `paldera mkdir`.

**Tests.** `SiteLossTest.NamesOfNewDatasetAreFreeOnceItsParentIsFinished` and `tests/interop/test_site_loss.py`.
