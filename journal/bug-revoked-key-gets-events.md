# A revoked key received later events

Found by an independent test of the S3 gateway, by a model that wrote none of the code. A long poll that began before the revocation delivered them, and a gateway trusted the key for another second.

**Cause.** The key was checked only at the start of a call.

**Fix.** It is checked again after `ReadEvents`, and `key revoke` waits out the gateways' second.

**Cost.** `key revoke` takes 1 s longer.

**Tests.** `tests/regressions/test_revoked_key_gets_later_feed_events.py`.
