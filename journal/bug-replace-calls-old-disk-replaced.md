# `device replace` called the old disk replaced

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** an evacuated disk was absent at its server's start, and appeared while the command waited. It exited with 0, although the disk kept its id and its evacuation mark.

**Cause:** an absent device has no id, so any device without chunks counted as its blank replacement.

**Fix:** a device with an evacuation mark is no replacement. The command says that it can be pulled, and keeps waiting.

**Open:** an old device that has neither chunks nor a mark still counts as blank. The command says "was replaced" and the old hardware stays in use; nothing is lost. The server does not report whether it has just formatted a device, so a fix needs a new field, and was not tried.

**Test:** `tests/regressions/test_replace_calls_old_disk_replaced.py`; its `test_replace_calls_unused_disk_replaced` is expected to fail.
