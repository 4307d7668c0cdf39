# `get` and `follow` through a gateway failed on a slow link, after a silent break and at `SlowDown`

**Found by:** an independent test of the connectors, by a model that wrote none of the code.

**Symptom:** 128 files of 2 MiB over 20 Mbit/s ended with "timed out". A download from a paused gateway failed without a retry. 11 of 12 concurrent commands failed with "too many requests".

**Cause:** the timeout of a read equalled that of the operation, so the deadline had passed whenever a timeout was noticed. A request that waits behind the key's 32 downloads gets no byte. The client took `SlowDown` for permanent.

**Fix:** the deadline of a broken body starts at the break. A request gets a new deadline after `SlowDown`, and after a timeout if another request has succeeded meanwhile or, without any error meanwhile, the gateway answers a probe. So the queued requests of a site in an outage still fail. A timeout also closes the idle connections.

Limiting the client to 32 downloads was rejected. It does not help a team that shares a key, and would limit small files to 320 a second at a round trip of 100 ms.

**Cost:** a silent gateway fails a command after 90 s instead of 60 s, or 150 s within a body.

**Tests:** `src/s3/gateway_client_test.cpp`.
