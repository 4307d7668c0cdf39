# A restore after a trim gave files to root

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** `restore -r` of a proposal that was removed more than `history_retention` ago stored its files with owner root and mode 0600.

**Cause:** the proposal's history has the mode and owner of its datasets' roots. It was trimmed while those datasets had restorable files, and an unknown directory counts as private to root.

**Fix:** the leader trims a shallow dataset only after all of its former children. Waiting for `retention` instead would miss purges that are suspended or held.

**Test:** `ReplacedAncestorTest.DirectoryReturnsAfterTheHistoryRetention`, `FormerAncestorsTest.ProposalIsTrimmedAfterItsDatasets`.

**Cost:** the events of a removed proposal stay as long as its files. Until then its leader asks for its children once a minute, up to the first that is not trimmed.
