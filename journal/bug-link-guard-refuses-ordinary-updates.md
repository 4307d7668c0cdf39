# A listing through a link made the gateway refuse ordinary updates

**Found by:** an independent test of recent fixes, by a model that wrote none of them. No release had the bug.

**Symptom:** after a download of a staging dataset with `latest -> run`, `rclone copy` could not update a file in `run`. After `rclone size` of another proposal that linked to a dataset, its owner's `aws s3 sync --delete` failed. Each repetition got 409 `ObjectHasAlias`.

**Cause:** the checks of [rclone's replacements](bug-rclone-move-replaces-link-target.md) and [the aws cli's deletions](bug-sync-deletes-link-target.md) applied every alias. An alias records no key, client or time.

**Fix:** both checks were removed.

**Cost:** those two bugs are open again. They need a source with a regular file at the link's name, whereas any reader could cause the refusals.

**Test:** `tests/regressions/test_link_guard_refuses_ordinary_updates.py`.
