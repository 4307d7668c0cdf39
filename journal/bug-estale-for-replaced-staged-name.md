# ESTALE reaches programs without a fault

**Found by:** the project's own test runs.

**Symptom:** an open for writing, a rename or a link of a staged name fails with `ESTALE` while another host keeps replacing that name. Six processes on two mounts got it in 26 of 3,100 calls.

**Cause:** the mount answers `ESTALE` if the name has another file than at the kernel's lookup, and the kernel [repeats a call only once](staged-files-in-the-mount.md#seeing-the-last-close).

**Not fixed.** Left to try: keep the name reserved at the shard from the first `ESTALE` until the retry, which would delay the other host's replacement. It was not built.

**Tests:** `tests/regressions/test_replaced_staged_name_gives_estale.py`, expected to fail.
