# `rejoin` copied nothing over a WAN of 25 MB/s

Found by an independent test of the two sites, by a model that wrote none of the code.

**Cause.** Appends queued in the link for longer than their timeout and were sent again, so the link carried only abandoned appends.

**Fix.** A client of a remote site passes its rows through a `WanWindow`, as it does its reads, before it opens segments for them. The first attempt put the window in front of each append. Segments were then opened for all rows at once, and were sealed for their age while they waited.

**Cost.** The window starts at 1 MiB, so a short merge takes a few more round trips.

**Tests.** `tests/regressions/test_rejoin_fails_on_limited_wan.py`.
