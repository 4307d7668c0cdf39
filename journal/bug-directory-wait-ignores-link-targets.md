# The S3 wait for a directory omitted the targets of its links

**Found by:** an independent test of the S3 gateway, by a model that wrote none of the code.

**Symptom:** Python's `wait_until_remote_safe` succeeded for a directory whose objects were links to files that North lacked.

**Cause:** [the earlier fix](bug-remote-safe-wait-ignores-link.md) resolved only the links on the way to the path.

**Fix:** the gateway lists the tree, and also waits for the target of each link that the key can follow, recursively for directories. North lists a directory only after it has arrived. A link that is dangling, cyclic or outside the key's grants has no content at either site, and counts as an entry of its own.

**Cost:** no index of links exists, so each such wait lists the whole tree. For a key other than an admin key that takes at least 1 s for 20,000 files. The listing [can outlast the timeout](bug-directory-wait-times-out-on-many-links.md). A link into a staging dataset now makes the wait fail. The command line does not follow links, and has neither cost.

**Tests:** `tests/regressions/test_directory_wait_ignores_link_targets.py`.
