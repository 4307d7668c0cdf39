# A 0.1.0 client returned other files' bytes in a staging dataset

**Found by** an independent test of the operator's tools, by a model that wrote none of them.

**How it showed.** A 0.1.0 mount that kept running after the servers' upgrade returned one staged file's bytes for another, and a replaced file's old bytes. The 0.1.0 `wait` called a staged file remote-safe during a WAN cut.

**Cause.** Staged entries have sequence number 0. Version 0.1.0 takes the sequence number for the identity of an immutable file, and compares it with the acknowledged one. The servers did not know the caller's version.

**Fix.** The handshake tells the server the client's format: 0.1.0 is known by its 16-byte nonce. Reads and mutations in a staging dataset are refused for format 1 with `kUnsupportedVersion`, after the key's grants have been checked. The check is repeated after a mutation has created its dataset, because a staging prefix can apply to it.

**Cost.** Clients must be upgraded before they use a staging dataset. Only calls of format 1 read the dataset's record for the check.

**Superseded.** The handshake now [refuses such a program](oldest-supported-program.md), which replaces this check and its tests.
