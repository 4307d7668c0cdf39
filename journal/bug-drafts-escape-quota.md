# Open files and multipart parts counted against no quota

**Found by:** reviews of the code, by models.

**Symptom:** the manual says that open files continue up to 1.25 times a quota plus 1 GiB. One open file could grow to 1 TiB, and multipart uploads could hold any amount for 7 days.

**Cause:** a quota was compared with the sizes of datasets, which do not include drafts.

**Fix:** a shard leader keeps the bytes of its drafts in memory, and reads a draft again when it has changed. Multipart parts count in the size of a proposal or beamline that has a quota. The rows of open files count only once they take it past the hard limit, where no further rows are granted. Nothing is stored, so it needs no new format.

Refusing an open file at the quota itself was rejected, because the promise that open files continue protects a detector's last frames.

**Cost:** an upload that crosses the quota is refused at its next part, and an abandoned one takes quota until it is aborted or expires. After a takeover the drafts are missing from the sums for a few seconds. Holes in a draft do not count until it is closed. A staged draft counts only with its growth, so it can hold up to the file's size again.

**Tests:** `QuotaTest.MultipartPartsCountUntilTheyAreDiscardedAlsoAtANewLeader` and `QuotaTest.OpenFilesCountOnlyBeyondTheHardLimitAndThenGetNoMoreRows`. They commit extents without appending their rows.
