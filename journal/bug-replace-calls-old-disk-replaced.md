# `device replace` called the old disk replaced

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** an evacuated disk was absent at its server's start, and appeared while the command waited. It exited with 0, although the disk kept its id and its evacuation mark.

**Cause:** an absent device has no id, so any device without chunks counted as its blank replacement.

**Fix:** a device is a replacement only if the server's process has formatted it at that path, and it has no evacuation mark. Any other is evacuated, and the command says that it can be pulled and keeps waiting. A first fix checked only the mark, and missed an old device that had never held a chunk. The server reports this in the field that said "attached with chunks", so a command line of version 0.5.0 gets the fix too.

**Cost:** if the server restarts between the formatting and the command's next poll, the command fails with the device's new id, or waits for another blank device.

**Test:** `tests/regressions/test_replace_calls_old_disk_replaced.py`.
