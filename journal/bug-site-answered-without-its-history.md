# A site answered without knowing its history

| Symptom | Cause |
|---|---|
| A primary that was rolled back during a cut accepted other bytes at a remote-safe path, and answered HEAD with 404 | Only misses waited for the comparison, and those of a key that may write only for 15 s |
| A promoted site called a lost file absent to S3 and the mount | A lookup by a key that may write counted as the test before a create |
| A rejoin from a copy made during the cut made acknowledged files absent | The contact serial showed only copies from before the last contact |
| A promoted former primary never filled a site with the lost one's name and addresses | Its `site.toml` equalled the one from before the handover, and counted as outdated |

**Fix:** the four guesses are deleted. [The peer or an operator states the fact](unknown-history.md).

**Tests** in `tests/regressions`: `test_rolled_back_primary_accepts_other_bytes.py`, `test_rolled_back_primary_denies_file_to_head_request.py`, `test_promoted_site_denies_lost_file_to_writer.py`, `test_rejoin_of_copy_from_a_cut_denies_acknowledged_file.py` and `test_filling_new_site_after_failback.py`.
