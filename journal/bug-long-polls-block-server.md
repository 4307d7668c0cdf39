# Long polls of one key blocked a server for all keys

Found by an independent test of the servers' guards, by a model that wrote none of the code. 66,000 `ReadEvents` calls of a read-only key took all memory for clients' requests, for ten minutes.

**Cause.** All keys shared one semaphore, which a request holds until its response.

**Fix.** `ReadEvents` calls share three quarters of that memory by access key, and one key gets at most half of it. Further calls get `kUnavailable`.

**Cost.** With the default `rpc_memory`, one key can have about 24,000 polls at a server.

**Closed connections.** A poll first outlived its connection, so the key's own share stayed taken for up to ten minutes. A poll now tests its connection every 10 s, which costs one lookup of its dataset. A notification at the disconnection would need a second wake-up source in every wait. `ConcurrentReadTest.PollsOfClosedConnectionsReleaseTheShareOfTheirKey` shows it.

**Remaining.** Other methods and large payloads are not shared by key; their waits are shorter.

**Tests.** `tests/regressions/test_long_polls_of_one_key_block_all_keys.py`.
