# Failed and hung state directories and a lost etcd quorum went unnoticed

**Found by:** two independent tests, of one site's core and of the operator's tools, by models that wrote none of the code.

**Symptom:** `status` said `ok` with two state directories that returned EIO, and with no etcd quorum. A server with a failed directory exited at its next start. With one frozen directory, every deletion in its server's shards hung.

**Cause:** state directories and etcd were outside the failure model. Nothing probed or reported them, and an audited request waited for its record without a deadline.

**Fix:**

- The task that watches the directory's space also makes a synced write every 10 failure timeouts. A failure, 40 failure timeouts without an answer, or a store that cannot be reopened is the warning `state_directory_failed`, and keeps other servers out of maintenance.
- Each server reports whether it reaches a quorum, which is the critical condition `etcd_quorum_lost`. A member whose directory check hangs no longer counts as healthy.
- `BoundedAuditLog` waits 20 failure timeouts once, and then sends records to the server's log as well until the file has caught up.
- A server starts with a directory that returns EIO, is read-only or is no directory.

**Not done:** `domains` does not count such a server's replicas as missing, and etcd's alarms are neither reported nor cleared. A server whose directory hangs blocks at its next start.

**Cost:** one `fdatasync` on each server every 5 s. While a directory hangs, a request can be answered before its audit record is durable.

**Tests:** `tests/regressions/test_failed_state_directory_is_not_reported.py`, `test_hung_state_directory_blocks_deletes_and_closes.py`, `test_status_is_ok_with_failed_state_directories.py`, `test_status_is_ok_without_etcd_quorum.py`, `test_server_starts_with_a_failed_state_directory`, `BoundedAuditLog`, `ChangePolicy.MaintenanceWaitsForAnotherServersFailedStateDirectory`.
