# Abandoned requests destroyed newer files

Found by independent tests of histories and of partitions, by models that wrote none of the code. A paused gateway executed a PUT and a DELETE after their client had timed out, repeated them elsewhere and saved newer bytes. An `unlink` that had failed during a partition deleted a later file when TCP delivered it.

**Cause.** A deletion or replacement named only a path. The gateway never asked whether its client was still connected, and a request that had timed out stayed in the kernel's send queue.

**Fix.** In format 3 a mutation can carry [expected entries](../docs/metadata.md#expected-entries). For a deletion, a rename, a truncating open or a replacement, the client library looks the entries up, then asks its caller whether it still waits, and then sends the mutation. The gateway answers with `POLLRDHUP`. So a mutation destroys only what existed while its caller waited. In any format, a connection that has been silent throughout a mutation's timeout is reset, which discards the send queue.

A test for the disconnection alone was rejected: a gateway that is cut off retries for 45 s after it. Expecting a free name on every close would have added a path and a lookup to each small file, so a close first tries to bind exclusively.

**Cost.** One lookup for each deletion and rename target, unless the caller supplies the entry. Replacing a staged file or repeating an upload takes a second commit. An S3 client that half-closes its connection cannot write or delete.

**Remaining.** A client whose disconnection never reaches the gateway looks like one that waits, so [the signature's time](s3-late-requests.md) is compared too. A late request can still bind a free name, and one of the client library can change attributes. Before format 3, bytes that a paused server has already received are not recalled.

**Tests.** `test_abandoned_s3_request_replaces_newer_file.py`, `test_paused_gateway_applies_abandoned_request.py` and `test_timed_out_unlink_deletes_later_file.py` in `tests/regressions`; `src/metadata/state/expected_entries_test.cpp`.
