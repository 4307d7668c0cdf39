# `follow --from` dropped a directory that was renamed within the key's grants

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a key read `draft/summary` and `final/summary`. A mirror that resumed after `mv draft final` exited with 0, and had the files only in `.paldera-superseded`.

**Cause:** [an earlier fix](bug-follow-keeps-files-renamed-above-grant.md) applies such a rename by setting the directory aside and fetching the new path. Only the first step ran for events before `--from`.

**Fix:** the fetch is part of applying the rename, and the checkpoint stays pending until it has ended.

**Cost:** an entry that was renamed into the grants before `--from` is fetched too.

**Test:** `tests/regressions/test_follow_from_drops_directory_renamed_within_grants.py`.
