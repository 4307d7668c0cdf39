# A lost North that started again made files remote-safe that the new site lacked

Found by an independent test of the two sites, by a model that wrote none of the code. The new site never fetched them.

**Cause.** The primary accepted acknowledgements from any site with the cluster secret.

**Fix.** A replica sends its name with its listings, acknowledgements and marks, and the primary refuses any but its configured peer's. A refused replica answers no reads, because the primary reuses names without waiting for it.

**Cost.** `[peer] name` must be right, and must name a new site before that is filled. Two sites of one name are not told apart, nor is a replica of an earlier version, which sends no name.

**Tests.** `test_returning_north_acknowledges_for_new_site.py` in `tests/regressions`. Its set-up filled the new site before naming it as the peer, and now does that in the other order.
