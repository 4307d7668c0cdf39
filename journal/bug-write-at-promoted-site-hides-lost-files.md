# A write at a promoted site makes its dataset's lost files "not found"

**Superseded** by [one rule for an unknown history](unknown-history.md), which fixes what is called open or unfixable below, and deletes the purposes of lookups. The rest records the earlier design.

**Found by:** an independent test of histories and roles, by a model that wrote none of the code.

**Symptom:** North never got a dataset. After the promotion its files gave exit status 4. After one `put` into that dataset they gave 3, and `verify` succeeded.

**Cause:** the write makes a new dataset, which counted as complete although its parent may lack events. So did a `restore` into a removed dataset, and `/` at a site that had replicated nothing.

**Fix.** In format 5, a dataset that the promoted site has created gives its parent's answer, for unknown names and for the check of whole trees. An admin key ends that by finishing the dataset or the parent, or avoids it with `paldera mkdir`, which marks the entry in the parent.

A lookup now has a purpose, which the mount reads from the caller's system call. A read of the command line or the library gets the error. `mkdir` finds every unknown name free, so the mount makes datasets without an admin. An existence check, such as `stat`, a create or S3's HEAD, finds the name free if the key may write it and this site has created the dataset.

**Failed attempt.** A first draft let any explicit directory and any `finish` count as that declaration. `put -r`, `mkdir -p` and `finish` are what a writer that continues its dataset does, so they would have hidden the files again. The next draft took the site's loss from the map of the server's own client, which lags: just after a rejoin it still refused unknown names. The third refused every lookup, so neither the mount nor rclone could write into a new dataset until an admin had acted.

**Cost.** Until the operator has finished the proposal, `verify` and `get -r` of a really new dataset exit with 4. An unknown name takes two more reads for each ancestor, and on the mount one of `/proc`. `verify` of a command line before 0.5.0 does not ask a server, and still succeeds.

**Open.** An existence check by a key that may write still calls a lost file absent. `cp`, rsync and rclone send that same request before every file, and fail on any other answer. No site can tell the two apart, and refusing both stops ingest after a disaster.

**Regressions,** found by an independent test of the fix, by a model that wrote none of it. s3fs also sends a HEAD for `KEY/`, whose error delayed each create by 86 s; it is now an existence check. A mount of 0.4.0 states no purpose and could create no file; all lookups of such a client are now existence checks. zarr 3 and git test a name by reading it, so the mount's `open` and S3's GET and DELETE, which at first got the error, are existence checks too.

**A gap of that fix.** A writer's `finish` sealed the dataset, and a new replica of the promoted site answered "not found" from the seal. The parent now marks each entry that it gains while it may lack events, and such a dataset begins no seal until an admin key finishes it. North therefore calls it complete only while it reaches its primary, also after a rejoin, until `finish` is repeated. Entries from before format 5 have no mark.

**Tests:** `tests/regressions/test_write_at_promoted_site_hides_lost_files.py`, `SiteLossTest.DatasetThatAWriterCreatesAtAPromotedSiteIsAsCompleteAsItsParent` and `SiteLossTest.WriteAtAPromotedSiteThatHasReplicatedNothingHidesNoLostFile`. Three cases of `SiteLossTest` required "not found" or completeness after a plain write, which is this bug; they now declare their dataset new first, as does a fourth that made it with a plain `mkdir`. `test_promoted_site_denies_lost_file_to_writer.py` covers the mount and S3. `test_new_replica_trusts_seal_of_continued_dataset.py` covers the seal.
