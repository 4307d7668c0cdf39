# The removal of a directory ended the reservation of a closed file's name

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** a file was closed beside a mapping. Another client deleted the directory's only other object through S3, which removed the directory, and put other bytes at the path. The first writer's bytes went to `.recovered/`, and no call reported that.

**Cause:** a [reservation](bug-close-before-publication.md) belongs to the directory's id, and the removal ignored it. For the same reason, a close in a directory that was already removed reserved nothing.

**Fix:** in format 5 a client cannot remove a directory that has a reservation, and a reservation creates its missing directories, as the publication would.

**Cost:** one key lookup for each removal. `rmdir` and `rm -r` fail until the file appears, or for up to 65 s after its mount is killed. An implicit directory stays if the reserving file is then unlinked.

**Tests:** `tests/regressions/test_removed_directory_ends_name_reservation.py` and `NameReservationTest.CreatesItsDirectoryAndPreventsItsRemoval`.
