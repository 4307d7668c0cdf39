# A mount kept an inherited owner below a held directory

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** below a working directory or a descriptor, ownerless entries kept their group after another host's `chown` of the proposal.

**Cause:** the owner is computed from the cached ancestors, which only a lookup by the kernel renewed. A relative path has none.

**Fix:** a lookup, a listing with attributes and a renewal of attributes first renew the ancestors from which the entry inherits, if they are older than 1 s. The kernel's cache and the node's add 1 s each. During an outage an entry keeps its attributes, as before.

**Cost:** one lookup each second for each such ancestor, which a walk of the whole path already made.

**Tests:** `test_mount_keeps_inherited_owner`.
