# `mkdir` failed with `ESTALE` below a directory that another client had replaced

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** for 1 s after another mount removed and re-created a directory, `mkdir` of a child by its absolute path failed. So did `mknod`, `symlink` and `link`.

**Cause:** the kernel caches the parent, and the mount answers the lookup of the new name with `ESTALE`. These calls are repeated after that error from any other request, but not from this one.

**Fix, in part:** if `/proc` shows the thread in such a call and the present path is free, the lookup answers `ENOENT`. The creating request then gets `ESTALE`, and is repeated.

**Not fixed:** the error stays `ESTALE` instead of `EEXIST` if the new directory has the name. A request does not say whether its name is the path's last component, so `EEXIST` could be false, and returning the entry would skip the permission check of the new directory. It also stays if the mount may not trace the caller. Not caching directories would fix both, at the cost of a request for each component of every path.

**Cost:** one inspection and one lookup for each such call. At first it [gave `ENOENT` for other components too](bug-link-in-renamed-directory-gives-enoent.md).

**Tests:** `tests/regressions/test_mkdir_below_replaced_directory_gives_estale.py`, whose `test_mkdir_of_taken_name_gives_estale` is expected to fail.
