# A new dataset took a reserved name

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** a mount had reserved `PROPOSAL/NAME` with a `close` beside a mapping, which returned 0. `put PROPOSAL/NAME/frame` made a dataset of that name, and after `munmap` the file went to `.recovered/`.

**Cause:** a server makes the entry of a new dataset, and `MutationContext::check_binding` exempted servers from [reservations](bug-close-before-publication.md).

**Fix:** a server that makes the entry for a client sets `MakeDirectory.checks_reservation`, which the state machine honours from format 5. The flag passes on to the entries of missing ancestors. `ensure_dataset` retried every `kConflict`, and now retries only that of a dataset that is being removed, so the refusal reaches the client. Replication and the rejoin stay exempt.

**Cost:** a write that needs a segment retries the refusal until the reservation ends or its `operation_timeout` does.

**Tests:** `tests/regressions/test_new_dataset_takes_reserved_name.py`, for a new dataset and for a new proposal.
