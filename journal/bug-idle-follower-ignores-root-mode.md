# An idle follower stopped applying the mode of its root

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** with `--resume`, or for a proposal, a `chmod 700` after 5 s without events never reached the output directory. Other users could read the files that were written afterwards.

**Cause:** the follower destroys the mirror of an idle dataset, and only the first mirror followed the root's mode.

**Fix:** a `RootModeFollower` lasts for the whole run. It polls every 5 s, and once more at the end.

**Cost:** one lookup every 5 s while the follower is idle. The mode still applies up to 5 s late.

**Tests:** `test_idle_follower_*` in `tests/regressions/test_download_exposes_private_files.py`.
