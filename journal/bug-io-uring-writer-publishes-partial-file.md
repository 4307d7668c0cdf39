# The mount published the partial file of an io_uring writer as complete

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** a writer registered its file with a ring and closed the descriptor. The close published the prefix, and later writes got `EPERM`. A writer that had opened its file directly into the ring's table was killed, and its partial file appeared unmarked.

**Cause:** a ring's table is not in `/proc/PID/fd`, and sends no FLUSH when it drops a file.

**Fix:** a close reads the `fdinfo` of each ring that it passes, and treats a registered file like a mapping: RELEASE publishes it, and the writer is watched until then. An open from a ring's worker thread watches its process from the start, and the RELEASE of a handle that had no FLUSH checks how that ended. A watch for every open was rejected, because it costs a descriptor for each file.

**Cost:** one `readlink` for each anonymous descriptor at a close. `fdinfo` has no inode numbers, and in older kernels only base names, so [another registered file of the same base name can delay the publication](bug-registered-source-delays-publication.md). [A signal just after a direct close](bug-signal-after-direct-close-withholds-file.md) sets a complete file aside.

**The first version** ended the writer's watch at the RELEASE of any other handle, such as that of `touch`, because the writer had no mapping. Its partial file was then published as complete, which a test by a model that wrote none of it found. The watch now also lasts while the process has the file registered.

**Limit:** older kernels omit the table from `fdinfo` while another thread has the ring's lock. [A ring without a descriptor](bug-registered-ring-publishes-partial-file.md) is not seen either.

**Tests:** `tests/regressions/test_io_uring_writer_publishes_partial_file.py` and `test_io_uring_close_detection_errors.py`.
