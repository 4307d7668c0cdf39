# North destroyed its only copy of a file that was renamed twice through S3

Found by an independent test of the core, by a model that wrote none of it. During a WAN cut, a remote-safe file was renamed twice within its dataset, each time by a copy and a deletion, and `admin purge` followed each rename. The backlog exceeded half of North's free capacity. North skipped the bytes of the second name, because that file was purged, and then applied the purge of the first. The primary was lost before the third name arrived.

**Cause.** The check for the sources of moves ignored copies in the source's own dataset, because they replicate before the source's purge. That holds only while North copies their bytes.

**Fix.** A copy in the same dataset holds back the purge of an unreplicated source if it follows the unacknowledged purge of a replicated file of that size and checksum.

**Not built.** Holding back every unreplicated source with a copy in its dataset would refuse ordinary purges after `rclone moveto`. Making North copy the purged file would stop a full North for good, even if every name is purged.

**Cost.** The second purge is refused until the backlog has replicated, or needs `--force`.

**Test.** `tests/regressions/test_skipped_copy_loses_file_renamed_twice.py`.
