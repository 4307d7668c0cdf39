# A `chmod` on another host was not enforced where the file was being written

Found by an independent test of the mount, by a model that wrote none of the code. Another user read a file 3 s after it had got mode 0600.

**Cause.** While a node had a writer, it took only the link count from the site. Its extended attributes never changed either.

**Fix.** Each lookup, and `fstat` or `getxattr` once a second, gives the writer the site's entry. If its change time is new, the writer publishes its own pending attributes and takes mode, owner and extended attributes from the later of the two entries.

**Cost.** A lookup right after a local `fchmod` waits for one commit.

**Tests.** `test_writer_sees_the_attributes_of_another_host_and_keeps_its_own` and `tests/regressions/test_chmod_is_ignored_where_staged_file_is_open.py`.
