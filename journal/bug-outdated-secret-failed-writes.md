# One server with an outdated secret failed writes across the site

**Found by** an independent test, by a model that wrote none of the code.

**How it showed.** A host restarted with the secret file from before a rotation. A running mount then got `EACCES` in 5 or 6 of 24 datasets for as long as that server ran, and new commands blamed the client's key.

**Cause.** A refused handshake is final for a client, and nothing compared a server's secret with its site's. etcd trusts only the certificate, so the server kept running.

**Fix.** Before it listens, a server calls five others. If one has another secret it calls all, and exits with 2 if more than half of the configured servers differ. If too few answer, as at the start of a whole site, it serves and repeats the comparison. The answer has the other server's generation too: a server that has missed two steps of a rotation is still accepted by the others, but refuses them and every new key. `admin restart` refuses a secret file that the running servers would not accept.

| Option | Why not |
|---|---|
| Clients treat one refusal as unavailability | The server's gateway would still answer 403, and clients of 0.6.0 would still fail |
| Fingerprints in etcd | A site that is restored from before a rotation would refuse all of its servers |
| A majority of the servers that answer | Two outdated servers that start first would make each correct one exit |
| Always call all servers | A connection between every two servers at each start of a site |

**Cost.** A start takes up to half a failure timeout longer while another server hangs. While at least half of the configured servers are down, an outdated server still serves.

**Test.** `tests/regressions/test_outdated_secret_fails_writes.py`.
