# A response without a length was taken for an empty one

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** behind a proxy that ends each body by closing the connection, `get -r --endpoint` exited with 0 and no files.

**Cause:** the HTTP client used the rule for requests, whose body is empty without `Content-Length` or chunking. An empty message is a valid, empty listing.

**Fix:** such a successful response is an error. Reading until the close would take a truncated listing for a complete one. An error response keeps its status, so that a proxy's 502 is still retried.

**Cost:** the command line does not work behind such a proxy.

**Test:** `src/http/socket_connection_test.cpp`.
