# A new file was published at the old path of its renamed directory

**Found by:** a review of [an earlier fix](bug-mount-call-reaches-another-entry.md), by a model.

**Symptom:** another host renamed a directory while a new file was open in it. The close made the old directory again, and published the file there.

**Cause:** an open file exists only on its mount, which sends a path.

**Fix:** from format 3 the close expects its directory. If the path has another entry or none, the client asks for the directory's present path by its id, and repeats the close there. The shard does not follow by itself, because the leader checks grants on the path of the request. A removed directory is made again, as before: it looked empty to whoever removed it.

**Cost:** the shard resolves one more path for each close in a subdirectory. If the directory has left the key's grants, the close fails and the bytes go to `.recovered/`.

**Tests:** `test_open_file_follows_its_directory_when_another_host_renames_it`.
