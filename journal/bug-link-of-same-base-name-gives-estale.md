# Open: a link that keeps its base name gives `ESTALE` in a replaced directory

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** for 1 s after another host has replaced `target`, `link("source/frame", "target/frame")` fails with `ESTALE` although the name is free. In a probe, so did `mkdir("target/target")`.

**Cause:** `is_new_name` cannot tell which lookup is that of the new name if a relative path of the call has that name elsewhere. It is the cost of [an earlier fix](bug-link-in-renamed-directory-gives-enoent.md).

**Attempts:** none. A wrong guess would call an existing entry absent, which is worse than the error.

**Test:** `tests/regressions/test_link_of_same_base_name_gives_estale.py`, an expected failure.
