# The close of a reserved file did not report an aborted dataset

**Found by:** an independent test of name reservations, by a model that wrote none of the code.

**Symptom:** a writer closed a duplicate of its descriptor, `finish --aborted` ended the dataset, and the writer's `close` beside a mapping returned 0. The name never appeared.

**Cause:** once [a close had reserved the name](bug-close-before-publication.md), later ones skipped the site's checks.

**Fix:** every such close renews the reservation, which repeats them.

**Cost:** one commit for a writer's close that is not the last, also if nothing has changed.

**Tests:** `tests/regressions/test_close_of_reserved_file_hides_aborted_dataset.py`.
