# A rejoin or reconciliation did not repeat a lost `chmod`

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a rollback undid the `chmod 700` of a directory. After `admin reconcile`, which reported the change, nine private files were readable. If North was promoted between the merge of a beamline and that of its datasets, their later files were readable too.

**Cause:** a merge protected only the files that it copied. Entries of both histories kept the surviving site's modes.

**Fix:** before it copies anything, a merge removes at the peer the permissions of group and others that its own later events have removed (`replication/lost_restrictions.h`). It finds the entries by id in a walk of the peer's dataset, so a rename or deletion at one site does not hide them. An entry that was moved into a private directory keeps only its owner's permissions. North's replacement history contains the repeated change, which closes the window of the promotion.

**Rejected on paper:** repeating each change that the peer has not overruled. A widening `chmod` or a `chown` of a directory would expose the files that the peer has put there since. Restricting after the copies would leave the merged files private to their owners, although their directory protects them.

**Cost:** a restriction overrules a later widening at the peer; the change is then reported. A dataset with a lost change of access or a rename is listed once over the WAN. A lost `chown` with `chmod 700` locks the new owner out until the reported `chown` is repeated.

**Open:** the former owner keeps the access that a lost `chown` took away. A file that the peer has deleted keeps its mode for a restore. Deleted names return.

**Tests:** `MergedAttributesTest.CommonEntryIsNoMoreReadableThanInEitherHistory`, `tests/regressions/test_promotion_during_reconcile_exposes_file.py`.
