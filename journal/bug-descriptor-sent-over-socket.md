# A descriptor that is sent over a socket does not keep its file open

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a writer sends its descriptor to an older process and closes its own. The mount publishes the bytes so far as a complete file, and the receiver's first write fails with `EPERM`.

**Cause:** FUSE does not say whether a FLUSH is the last, so the mount [searches `/proc`](last-close-detection.md). It inspects only writers and newer processes, and a descriptor that is queued in a socket is in no process's table.

**Not fixed.** No search of `/proc` can find a queued descriptor. Publishing at RELEASE would be exact, but `close` would return before the file exists and could not report a failure. Reading the kernel's reference count with a BPF probe would also be exact; it needs root, and was not built.

**Tests:** `tests/regressions/test_descriptor_sent_over_socket_publishes_partial_file.py`, expected to fail.
