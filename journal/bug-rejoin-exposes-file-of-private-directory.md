# A rejoin exposed a file of a private directory

**Found by:** an independent test of the operator's tools, by a model that wrote none of the code.

**Symptom:** a replicated directory with mode 0700 was renamed during a WAN cut, and got a file. After the rejoin another user could read that file.

**Cause:** the merge skipped directories of the common history, whatever their paths and attributes had become at either site. The file's copy made the new name as an implicit parent. A `chmod 700` during the cut, which a merge reports and does not repeat, had the same effect.

**Fix:** before an entry gets its own path, its missing ancestors in the dataset are made with their attributes. If a private ancestor has another owner or group, or a wider mode, at the other site, the file keeps only its owner's permissions, and its directory is reported. Copying all common directories was rejected, because it would bring back those that the other site has removed.

**First attempt:** any other mode restricted the file, without a note. An independent test showed that for a directory that `cp -a` had left at 0700 at the other site (`test_rejoin_removes_group_access_without_note.py`).

**Second attempt:** each file got a note, also with an unchanged mode. Another independent test showed that these displaced all others from the 256 of a report (`test_permission_notes_displace_rejoin_report.py`).

**Cost:** one lookup at each site for each directory that gets an entry.

The dataset's own directory, and those above it, needed [another fix](bug-merge-exposes-file-of-private-dataset.md).

**Tests:** `tests/regressions/test_rejoin_exposes_file_of_renamed_private_directory.py`.
