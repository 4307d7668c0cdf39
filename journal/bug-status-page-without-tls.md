# The status page and its token travel over plain HTTP

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a site with a certificate serves the status page without TLS, also off loopback. Whoever can read that traffic gets the names of beamlines and datasets, and the token, which is valid for the status listener until it expires.

**Cause:** the status listener [has no TLS](status-page-access.md).

**Not fixed.** Left to try: serve it with the gateway's certificate, and accept a token without TLS only on loopback. Every scraper that sends a token would need new settings. It was not built. A TLS proxy on each host, with `status_address` on loopback, avoids the bug.

**Tests:** `tests/regressions/test_status_token_is_accepted_without_tls.py`, expected to fail.
