# A miss before a role switch is "not found" after it

**Found by:** an independent test of histories and roles, by a model that wrote none of the code.

**Symptom:** `get` at North exits with 3 for an acknowledged file, if the file replicates and the roles switch between the two requests of its lookup.

**Cause:** the second request asks whether the miss is final. A site that is no longer a replica answered from the completeness of the dataset alone, which may be newer than the miss.

**Fix:** that site looks the name up again after it has found the dataset complete. If the name is there, the client repeats its read once.

**Cost:** one more lookup for each miss at a promoted site. An earlier client gets an error if the name appears between its two requests.

**Tests:** `tests/regressions/test_miss_before_switch_is_not_found_after_it.py`.
