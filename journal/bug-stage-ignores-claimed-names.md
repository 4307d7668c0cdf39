# `stage` let a file that was already open close without a guarantee

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a file was created on a mount, its dataset was staged, and the file was written and closed. Other hosts did not find it just after the close, and one could create its name with `O_EXCL`.

**Cause:** `stage` refused only drafts with saved bytes. The file stayed an ordinary draft, for which a staging dataset has neither claims nor reservations.

**Fix:** `stage` is refused while a name of the dataset is claimed. A claim that arrives after it fails with `ESTALE`, so the kernel repeats the create, now of a staged file.

**Tests:** `NameReservationTest.ClaimOfAFileAndStagingExcludeEachOther`.
