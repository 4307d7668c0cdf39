# `link` and `mkdir` called the entries of a renamed working directory absent

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** for 1 s after another host renamed the working directory, `link("table", "copy")` and `mkdir("plots/new")` failed with `ENOENT` instead of `ESTALE`.

**Cause:** the fix of `mkdir` below a replaced directory turned `ESTALE` into `ENOENT` for every lookup of these calls, not only for that of the new name.

**Fix:** the mount reads the call's paths from `/proc/PID/mem`, which needs the same permission as reading the call. It answers `ENOENT` only for the last component of the new path, and only if no relative path of the call has that name elsewhere. Requiring that the parent's path names a directory again was rejected: `mkdir -p` below a removed directory would get `ESTALE`.

**Cost:** a link from a relative source into a just replaced directory gets `ESTALE` if it keeps its base name. That is [open](bug-link-of-same-base-name-gives-estale.md).

**Test:** `tests/regressions/test_link_in_renamed_directory_gives_enoent.py`.
