# `device evacuate --wait` released disks that still held chunks

Found by an independent test of the operator's tools, by a model that wrote none of them. Four disks were being evacuated when the site lost power, and they appeared 5 s after their servers. Each command said that its disk could be pulled, and pulling them lost up to 10 of 30 files.

**Cause.** The command took a failed device, or another id at its path, for an empty one. `device replace` did too, and took a disk that returned for its blank replacement, because a device that has been absent since its server started has no id.

**Fix.** Only a chunk count of 0 from the same, attached device releases it. The command waits 60 failure timeouts for a failed device, and then exits with 1; an unbounded wait would hang on a disk that dies during its evacuation. `replace` prints `failed`, and evacuates a device that is attached with chunks. Server evacuation and removal count the shards' references, and were not affected.

**Cost.** `evacuate --wait` of a failed device no longer succeeds.

**Tests.** `test_evacuation_calls_absent_disk_empty.py` and `test_replace_releases_absent_disk.py` in `tests/regressions`.
