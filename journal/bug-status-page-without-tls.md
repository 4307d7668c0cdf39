# The status page and its token travel over plain HTTP

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a site with a certificate served the status page without TLS, also off loopback. Whoever could read that traffic got the names of beamlines and datasets, and the token.

**Cause:** the status listener [had no TLS](status-page-access.md).

**Fix:** off loopback the listener uses the gateway's certificate. Without a certificate it serves only what needs no token, and answers a token or a request for the token form with 403. On loopback it stays plain HTTP, for a local proxy. Refusing such a configuration, as for `s3_address`, was rejected because an upgraded server would not start.

**Cost:** scrapers and bookmarks of a site with a certificate need `https`. A scraper that still sends its token over plain HTTP exposes it, although the request fails.

**Tests:** `tests/regressions/test_status_token_is_accepted_without_tls.py`.
