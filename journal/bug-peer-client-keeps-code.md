# Servers kept the erasure code of a replaced peer site

Found by an independent test of the two sites, by a model that wrote none of the code. After a switch to the new site nothing replicated.

**Cause.** A client has the code of its first map, and a server keeps its client of the peer for life.

**Fix.** `get_peer_client` connects again when the code in the map differs. Changing the code of a live client was rejected, because reads in progress index cells by it.

**Cost.** The old client stays until the process ends. The client of a redirect is not replaced in this way, so a library client that outlives the replacement must reconnect.

**Tests.** `tests/regressions/test_peer_client_keeps_code_of_replaced_site.py`.
