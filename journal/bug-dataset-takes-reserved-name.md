# A new dataset takes a reserved name (open)

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** a mount has reserved `PROPOSAL/NAME` with a `close` beside a mapping, which returned 0. `put PROPOSAL/NAME/frame` makes a dataset of that name, and after `munmap` the file goes to `.recovered/`.

**Cause:** a server makes the entry of a new dataset, and `MutationContext::check_binding` exempts servers from [reservations](bug-close-before-publication.md).

**Left to try:** check the reservation for that entry too, and return the refusal to the client that creates the dataset. No attempt was made yet.

**Tests:** `tests/regressions/test_new_dataset_takes_reserved_name.py`, expected to fail.
