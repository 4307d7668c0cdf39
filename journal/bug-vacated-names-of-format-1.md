# A new replica returned a name's earlier bytes if 0.1.0 had applied the event that vacated it

Found by an independent test of upgrades and operator's tools, by a model that wrote none of the code.

**Cause.** Format 1 recorded vacated names only at a site with a replica, so the catch-up mark was missing.

**Fix.** For a dataset that began in format 1, every event that was acknowledged or applied without a replica counts as one that released a name. Scanning the events was rejected, because the comparison would wait for it.

**Cost.** A new replica redirects or refuses such a dataset until it has caught up. Not covered: a dataset that began in format 2 at the primary while its replica, later promoted, still had format 1.

**Tests.** `tests/regressions/test_new_replica_of_upgraded_site_returns_replaced_bytes.py`.
