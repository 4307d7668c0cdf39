# WAN listeners accepted a handshake that can be relayed

Known from reading the code, and confirmed by an independent test by a model that wrote none of it. A new cluster accepted the signature of version 0.1.0, which omits the TLS channel binding.

**Cause.** The old signature was accepted for the sake of rolling upgrades, without an end.

**Fix.** In format 3, a TLS listener refuses it from users' keys. Servers' keys still pass, because the peer site may run 0.1.0. Once such a server has connected, the process accepts users too, because that site's gateways connect with their keys. A relay cannot make a newer program sign the old way.

**Cost.** Clients of version 0.1.0 at one site cannot read from the other once both are upgraded. While the peer runs 0.1.0, a redirected read fails at a restarted server until the peer's servers have connected to it.

**Remaining.** A server accepts the old handshake until its first restart after the peer's upgrade.

**Tests.** `tests/regressions/test_wan_accepts_handshake_without_tls_binding.py`. No test has a gateway of version 0.1.0 read from a site in format 3.
