# `fchmod` of an unlinked staged file gave `ESTALE`

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** `fchmod`, `fchown`, `futimens` and `fsetxattr` failed on a read-only descriptor of a staged file that had lost its last name. They worked while the mount had the file open for writing.

**Cause:** without a write lease, the site changes attributes only by path.

**Fix:** once the site has confirmed that the file has no name, the mount keeps the change in its node. The file can never get a name again, so nothing needs storing. A mutation by staged id was rejected, because it would work only in format 4.

**Cost:** descriptors on other mounts, or of other versions of the file, do not see the change, and the change time stays.

**Tests:** `test_descriptor_changes_the_attributes_of_its_unlinked_file` in `tests/cluster/test_mount_identity.py`.
