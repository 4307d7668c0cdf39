# `linkat` of a descriptor linked another file

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** a thread repeated `open` and `linkat("/proc/self/fd/N")` while another client replaced the staged name in between. After one `ESTALE`, about 30 of 100 calls linked the replacement and returned 0.

**Cause:** [an earlier fix](bug-estale-for-replaced-staged-name.md) lets the kernel's repetition of a link take the file that has the name by then. The failure of a repetition was recorded as that of a first attempt, so the thread's next call passed for a repetition.

**Fix:** only a first attempt is recorded. The kernel's repetition can also end without a request to link, so the record applies only to the same target. That thread's open or create ends it, and so does its lookup of another name that fails or follows that of the target.

The first version lacked the rule for lookups, and took such an end for rare. Under load, the repetition often finds a link count of 0 and fails with `ENOENT`. The next link of an `O_PATH` descriptor, which sends no open, then linked the replacement.

**Cost:** none.

**Tests:** `tests/regressions/test_link_by_descriptor_links_replacement.py` and `RepeatedLinkTest`.
