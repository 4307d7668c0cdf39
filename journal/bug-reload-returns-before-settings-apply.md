# `admin reload` returned before the settings applied

**Found by** an independent test of [a fix](bug-switch-purges-within-retention.md), by a model that wrote none of the code.

**Symptom:** `switch-roles` just after a reload compared the former `retention`, and started although the replica's was now shorter.

**Cause:** a reload only changes what each server reports in its heartbeats. The manager then stores the settings of a majority, and the servers get that map later still.

**Fix:** each server reports the digest of its configuration and that of its map. The command waits until every running server's map has the majority's digest, and fails if there is no majority. It does not wait during an upgrade, because version 0.6.0 reports neither.

**Tests:** `tests/regressions/test_reload_returns_before_settings_apply.py`.
