# A restarted primary refused the HEAD of a new object

**Found by:** an independent test of the misses of a restarted primary, by a model that wrote none of it.

**Symptom:** after all its servers had restarted during a WAN cut, HeadObject of an absent key was 503, so rclone could not upload.

**Cause:** a HEAD opens the file, and the miss of an open waits for North's comparison. Only lookups were exempt for the gateway.

**Fix:** at a primary, a HEAD first looks the name up.

**Cost:** one more lookup for each such HEAD.

**Tests:** `tests/regressions/test_restarted_primary_refuses_head_of_new_object.py`.
