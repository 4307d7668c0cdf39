# A library client at North could not redirect after `admin rotate ca`

Found by an independent test of upgrades and operator's tools, by a model that wrote none of the code.

**Cause.** Its client of the primary copied the peer's certificate authority and addresses once.

**Fix.** It follows the cluster map, as that of a server does.

**Cost.** None.

**Tests.** `tests/regressions/test_library_cannot_redirect_after_authority_rotation.py`.
