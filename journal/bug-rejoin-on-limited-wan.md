# `rejoin` copied nothing over a WAN of 25 MB/s

Found by an independent test of the two sites, by a model that wrote none of the code.

**Cause.** Appends queued in the link for longer than their timeout and were sent again, so the link carried only abandoned appends.

**Fix.** A client of a remote site passes its appends through a `WanWindow`, as it does its reads, and their timeouts start when they leave it.

**Cost.** The window starts at 1 MiB, so a short merge takes a few more round trips.

**Tests.** `tests/regressions/test_rejoin_fails_on_limited_wan.py`.
