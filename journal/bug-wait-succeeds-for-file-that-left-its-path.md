# A running wait succeeded for a file that North had acknowledged without its bytes

Found by an independent test of the core, by a model that wrote none of it. During a WAN cut, `wait --remote-safe` was running for a file or its dataset. It succeeded, through the command line and S3, in two cases in which North had no bytes:

- The file was renamed, and then recorded as lost.
- The file was renamed through S3, which is a copy and a deletion, and the source was purged. With a large backlog, North skipped the source long before it had the copy.

**Cause.** After the acknowledgement, the wait asks again whether a file was lost meanwhile. That query covered only the files that were at the path then.

**Fix.** The query names the events that the wait has reached. If the dataset may have a lost, rewritten or purged file, its leader follows the awaited files through the later renames and deletions. A lost one fails the wait. A purged one, or a lost one that was deleted from an awaited directory, extends it to that deletion, which a move's copy precedes. So does a purged copy.

**First version.** A second independent test found two regressions and two gaps in it:

- It extended the wait to the dataset's last event, and then took all files up to that event for awaited. The wait never ended while a writer kept purging files behind a backlog.
- It tracked moved files by path, and took every path for awaited beyond 4,096, so an unrelated lost file failed the wait. Files are now tracked by id. That bound remains for moved directories, to limit the leader's memory.
- It missed a file that left an awaited directory before its purge, and a lost file that was renamed and then deleted.

A third test found that a purged file whose copy is lost still passed (`test_wait_succeeds_for_purged_file_whose_copy_is_lost.py`). That copy now fails the wait.

**Not built.** Failing if the path is absent in the second query would fail every wait for an intact file that is renamed, and miss files that leave a directory. Extending the wait at any pending purge or deletion need not end while a writer keeps deleting files behind a backlog.

**Cost.** In such a dataset, the end of a wait scans the events that followed its start.

**Tests.** `test_wait_succeeds_for_renamed_lost_file.py`, `test_wait_misjudges_files_that_left_directory.py`, `test_wait_never_ends_beside_purges.py` and `test_wait_succeeds_for_skipped_purged_file.py` in `tests/regressions`.
