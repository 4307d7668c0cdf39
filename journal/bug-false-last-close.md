# A close counted as the last while another descriptor was open

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

Found by an independent test of the mount, by a model that wrote none of the code. A job that a subreaper had adopted got `EPERM` for its first write. Another such test had half of a file published when `dup` reused a number that another thread was closing.

**Cause.** The search for holders considers only descendants of the writers' ancestors, and could not read the ancestors of a writer that had exited. The closer's own table was scanned once, and `DescriptorCache` skipped a number whose FLUSH another thread had not yet sent.

**Fix.** The mount records the parent of each writer. If that has exited too, every new process is a candidate. The table of a closer with several threads is scanned twice, without the cache.

**Cost.** Such a closer pays for all its descriptors again: about 12 µs each, by the figures in [last-close-detection.md](last-close-detection.md).

**Tests.** `tests/regressions/test_writer_adopted_by_subreaper_is_cut_off.py` and `test_dup_during_close_of_other_file_publishes_prefix.py`.
