# A changed etcd peer address made each member erase its directory

**Found by:** an independent test of one site's core, by a model that wrote none of it, as a lead from reading the code.

**Cause:** members were matched to servers by their peer address alone. A server with a new one found itself missing from the list and erased its directory, while its member stayed a voter. A rolling restart would have ended without a quorum.

**Fix:** a member whose address no server has is matched by its name. Its server then rejoins in the ordinary way, which removes the old member first. A directory that is not in the list is set aside instead of erased.

An independent test then changed all client addresses in a rolling restart, and the first server reached only its own member, although an answer needs two. Servers now take the client addresses from the member list. A server that knows no member's address still finds none, so the manual has client addresses changed while the site is stopped.

**Not covered:** if a majority of the addresses changes while the site is stopped, no quorum forms until the change is undone. Nothing is erased.

**Tests:** `tests/regressions/test_changed_etcd_peer_address_erases_members.py`, `EtcdSupervisor.MembersWhosePeerAddressChangesRejoin`.
