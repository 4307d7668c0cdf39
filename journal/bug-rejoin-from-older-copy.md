# A rejoin from an older copy resumed purges, and made acknowledged files "not found"

**Superseded** by [one rule for an unknown history](unknown-history.md), which fixes what is called open or unfixable below, and deletes the contact serial. The rest records the earlier design.

Known from the developers' notes.

**Cause.** A rejoin assumed that the two sites together have every event.

**First fix.** Purges stay suspended until `admin resume-purges`, and the confirmation names the risk. "Not found" remained, with the argument that a copy which is newer than North's last event cannot be told from the whole site. That is too wide: North can know that the primary ran after the copy was made.

**Second fix.** The primary raises a number in its cluster map after each change of its manager, and so after each restart, and every 10 minutes. It does so only in contact with North, which copies it. A fenced site with a lower number than the promoted site's is an older copy. Its rejoin returns its files, and then stops until an operator has finished the interrupted datasets, as after a loss for good. Until then their unknown names keep exit status 4. A site that becomes the replica forgets its number, because the new primary may not have copied the last one.

**Cost.** A switch after a rejoin needs `resume-purges` first. Each site's map changes every 10 minutes.

**What cannot be fixed.** Copy the primary's state S during a cut. In run A the primary then loses power. In run B it acknowledges a file, is lost, and is restored from S. Both sites have the same state and get the same messages in both runs, so the rejoin does the same in both. In A the manual promises that the unknown names are absent afterwards, and writers on the mount need that to continue. A snapshot of a running site is also missed if it is less than 10 minutes older than the last contact.

**Tests.** `SiteRolesTest.RejoinDoesNotResumePurges`, `RejoinTest.OlderCopyReturnsItsFilesButRejoinsOnlyAfterTheInterruptedDatasetsAreFinished` and `tests/regressions/test_rejoin_of_older_copy_denies_acknowledged_file.py`, which now waits for a contact after the copy. `test_rejoin_of_copy_from_a_cut_denies_acknowledged_file.py` covers the rest.
