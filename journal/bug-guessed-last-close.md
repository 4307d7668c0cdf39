# The mount guessed which close was the last

**Found by:** independent tests of the mount, by models that wrote none of it.

**Symptoms:** a partial file was published as complete if its remaining reference was in a socket, in an io_uring without a descriptor, or in pending io_uring writes. In the opposite cases, `close` returned before the file existed. Two hosts could create one name, and the first close published its half with zeros.

**Cause:** the mount decided during FLUSH, by a search of `/proc`, which does not show every reference. A create told the site nothing.

**Fix:** [only RELEASE publishes](last-close.md), requests wait for sealed drafts, and a create claims its name. The searches of descriptor tables, socket peers, io_uring tables and new processes are deleted.

**Changed with it:** a killed child that only inherited its descriptor now always marks the file, which keeps its name, because its creator's `close` has succeeded. The poll for [children with only an inherited mapping](bug-killed-child-with-inherited-mapping.md) was deleted too, and later restored.

**Tests:** `tests/simulation/sealed_draft_test.cpp`, `tests/regressions/test_io_uring_writer_publishes_partial_file.py`, `test_io_uring_close_detection_errors.py`, `test_descriptor_sent_over_later_socket_publishes_partial_file.py` and `test_shared_file_is_published_with_zeros.py`.
