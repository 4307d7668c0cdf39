# Staged files with one inode number were one file on the mount

Found by independent tests of the mount and of guards, by models that wrote none of the code. About 900 of 3,000 files in the staging datasets of `/b21` and `/i21` shared a number. A read returned the other beamline's bytes, and an append landed there. A client could also choose another file's number.

**Cause.** The number mixed a CRC of the dataset's path whose seed was the staged id. A CRC is linear, so an id can cancel a difference between two paths. The node table and `ClosedFileCache` identified files by that number alone.

**Fix.** Both identify a staged file by its dataset and id, and the number is only reported. That also protects existing files. The node table's key uses SHA-256 of the dataset's path, because a user can choose names with equal CRCs. In format 3 the shard mixes the path's checksum before it adds the id.

**Stored duplicates** remain, because the digests of events cover them, and a program that compares inode numbers, as HDF5 does for open files, could still confuse two such files. The mount now reports the number of format 3 for them. A finished entry has no staged id, but the old mixer and the CRC can be inverted, which gives the id. Mixing the dataset into every reported number was rejected, because it changes all of them. The numbers of those entries change once, with the mount's upgrade.

**Tests.** `NodeAttributes.EqualInodeNumbersOfFormat2AreReportedAsDistinctAlsoAfterAFinish`, `NodeTableTest.StagedFilesWithOneInodeNumberShareNoNode`, `tests/regressions/test_staged_files_of_two_beamlines_share_an_inode.py` and `test_inode_number_aliases_staged_file_of_other_proposal.py`.
