# `rm -r` and `restore -r` drop a dataset's aborted state

**Found by:** a review of the code, by a model, as a lead.

**Symptom:** an aborted dataset that was removed and restored was open, so no command told its readers of the abort.

**Cause:** a restore makes a removed dataset again as a new, open one.

**Fix:** in format 4 the record keeps whether the dataset was aborted at its removal. If the first event after that is a restore, it is followed by an abort. A finished dataset still returns as open, which claims less and not more.

**Tests:** `StateMachineTest.RestoreBringsARemovedDatasetBackAsAborted`.
