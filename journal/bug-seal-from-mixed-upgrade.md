# After a switch, the replica denied names of a dataset that was finished between the upgrades of the sites

Found by an independent test of upgrades and operator's tools, by a model that wrote none of the code.

**Cause.** A replica of format 1 stored the event that sealed the names, but not the seal. As the primary it then renamed files without ending the seal that its replica trusted.

**Fix.** A handover passes each dataset's seal to the future primary.

**Cost.** That site needs format 3. Sites that have switched already must repeat `finish` for such datasets.

**Tests.** `tests/regressions/test_seal_from_mixed_upgrade_hides_file_after_switch.py`.
