# A reloaded `repair_grace` was ignored

**Found by** an independent test of the operator's tools, by a model that wrote none of the code.

**How it showed.** `admin reload` reported the new value as applied, and the running manager kept waiting for the old hour.

**Cause.** The repair scheduler copied the setting when its manager's term began.

**Fix.** The coordinator passes the value on with each new map, and a change sorts the queue again.

**Cost.** None.

**Tests.** `test_reloaded_repair_grace_is_ignored.py`.
