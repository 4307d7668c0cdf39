# A rejoined site applies the purge of a moved file before it has the target

**Found by:** an independent test of [a related fix](bug-promoted-site-purges-source-of-merged-move.md), by a model that wrote none of it. The program before that fix fails too.

**Symptom:** before a rejoin, a promoted site moves a remote-safe file to another dataset, and purges the source without `--force`. After the rejoin, the purge replicates before the target. If the promoted site is lost then, no copy remains.

**Cause:** at a promoted site, `find_unreplicated_copies` searches only once a rejoin is accepted, and a replica applies a purge whatever its `move_target`.

**Rejected on paper:** searching at every promoted site is a change of one condition. But the stored `remote_safe_sequence` advances only with a peer's acknowledgements, so a former replica's whole history counts as backlog. Each purge would scan it, and any file of equal size and checksum in another dataset would extend a retention period until a second site is filled, which may never happen. A fix could instead make the replica keep the bytes of a purged source until it has the target. That changes the state machine.

**Fix:** in format 6, a promoted site also searches before a rejoin, but only for sources that came from the lost peer, and only among the files that it has written itself. The datasets from the peer gain no files, so their histories are not scanned.

The first version took a source's origin from its dataset's flag. A second independent test showed that making the dataset again clears that (`test_recreated_dataset_loses_source_of_move_after_switch.py`), so it now comes from `is_entry_from_peer`.

**Cost:** such a source keeps its space until a second site has the copy, or `admin purge --force`. Empty files match by name, so a new marker file also holds back an old one. These purges need every shard's leader.

**Test:** `tests/regressions/test_rejoined_site_applies_purge_before_target_of_move.py`. The tester delayed the target with a backlog on a slow WAN. The test stages it instead, so that the outcome does not depend on timing.
