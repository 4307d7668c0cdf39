# A directory named `etcd` beside the program stopped a site from starting

Found by the developers, when a copy of the program lay beside such a directory. `cluster up` ended after 90 s with "0 of 7 etcd members are healthy voters".

**Cause.** The search for the `etcd` program tested only `access(X_OK)`, which a directory passes, so it never reached the installed one.

**Fix.** The search accepts only regular files.

**Test.** `test_directory_named_etcd_beside_the_program_is_not_run` in `tests/cluster/test_lifecycle.py`.
