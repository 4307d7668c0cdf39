# Binding the handshake to TLS during an upgrade

## Problem

WAN and etcd clients accepted any certificate of the cluster's authority, and the key handshake signed only two nonces. Whoever held one such certificate, for example a gateway's, could relay the handshake between two TLS sessions and then own an authenticated connection. Checking the host name does not close this alone: the generated gateway certificate names the same hosts as the servers'.

The sites are upgraded one after the other and must replicate meanwhile, so a new program has to accept the old signature from an old peer, without letting a relay select it.

## Options

| Option | Judgement |
|---|---|
| Raise the protocol version | Old and new servers could not talk, so no rolling upgrade |
| A flag in the greeting and the proof | The old signature does not cover it, so a relay clears it |
| Require the binding once the peer site has format 2 | That knowledge arrives over the connection that it should protect |
| The nonce's length says whether its sender binds | Chosen. Both nonces are signed in the old scheme too |

A relay that shortens a nonce to the old 16 bytes changes what one side signs, and the other side refuses. The first draft appended the binding to the signed text, directly after the client's nonce. A relay could then have passed off nonce and binding together as one long nonce, so the bound text has a prefix of its own.

The unbound signature is gone, now that [programs older than 0.6.0 are refused](oldest-supported-program.md).

## Revocation

`key revoke` returned after one etcd write. Servers learned of it from their next heartbeat and North from a poll every 2 s, and a revocation at North never reached the primary. The serving server now pushes the record to its site's servers and to the peer site, which does the same, and the command reports whether the peer confirmed. The record travels whole, because North may not have polled the key yet and would otherwise store it unrevoked a moment later.
