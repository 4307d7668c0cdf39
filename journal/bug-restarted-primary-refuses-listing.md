# A restarted primary refused S3 listings that contain a dangling link

**Superseded** by [one rule for an unknown history](unknown-history.md), which fixes what is called open or unfixable below, and deletes the gate for misses alone. The rest records the earlier design.

**Found by:** an independent test of the core, by a model that wrote none of it.

**Symptom:** after a power loss of the primary during a WAN cut, a read-only key got 503 for the listing of a whole proposal until the cut ended.

**Cause:** a listing looks up the target of each link, and [a miss of such a key needs North's comparison](bug-rolled-back-primary-denies-file-to-head-request.md).

**Fix:** after that error, a listing at a primary takes the target for absent if the listing of its directory lacks it. The link is then listed as an unreadable object, and its GET still gives 503. A target in a diverged dataset still fails the listing. The first attempt missed the second resolution of each link, which records its aliases.

The report also expected 200 for a prefix without keys. That stays 503 for such a key: clients take an empty listing for "not found", which may be wrong after a rollback, and `paldera ls` of the name fails too.

**Cost:** one more call for each dangling link in that state.

**Test:** `tests/regressions/test_restarted_primary_refuses_listing_to_reader.py`.
