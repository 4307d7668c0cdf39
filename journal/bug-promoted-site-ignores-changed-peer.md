# A promoted site ignored changed addresses and certificates of its peer

**Found by** a review of the reload, by a model.

**Symptom.** The lost primary returns with other addresses or another authority. The promoted site reloads them without an error, keeps the old ones, and so can neither fence it nor accept its rejoin.

**Cause.** After a promotion, `[peer]` was taken only from a file with the current role, because it may name a future replica. No file has the role `promoted`.

**Fix.** A file that still has `role = "replica"` and the same peer name updates the peer.

**Test.** `SiteRolesTest.PromotedSiteTakesTheChangedCertificateOfItsLostPeerButNoOtherPeer`. It was not run with real servers.
