# Two concurrent renames of a staged file both succeeded

**Found by:** a linearizability check in an independent test, by a model that wrote none of the mount.

**Symptom:** two mounts renamed one staged file to the same name, and neither got `ENOENT`, in 1 to 5 of 150 races.

**Cause:** the other rename fell between the kernel's lookups of the source and the target. Both names then had one node, as hard links do, and the kernel reported success without a request to the mount.

**Fix:** if consecutive lookups of a thread in `rename` find one staged file under two names, the mount looks the first up again. If that no longer names the file, the second lookup gets a node of its own. The kernel then sends the request, and the site decides.

**Rejected:** answering the second lookup with `ESTALE`. The kernel ignores that error when it revalidates a cached name. The two lookups can also be a `stat` and the source of a valid rename, which must succeed.

**Not covered:** a thread whose `/proc/TID/syscall` the mount may not read.

**Tests:** `tests/regressions/test_concurrent_renames_of_staged_file_both_succeed.py`.
