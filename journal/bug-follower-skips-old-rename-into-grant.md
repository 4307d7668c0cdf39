# A follower omitted files that were renamed into its grant long ago

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a job published files by renaming them into the directory that a visitor may read. A day later, the visitor's `follow --output-directory` printed the renames, exited with 0 and lacked the files.

**Cause:** the follower listed the dataset as of the rename, and took an expired snapshot for a removed dataset. Snapshots also expire after `history_retention`.

**Fix:** without the snapshot, a file with bytes is fetched by the id in its event, and an empty file or a link if it is still at that path. Anything else is an error, and the exit status is 1. The contents that a directory had then cannot be reconstructed from the events that the key may read.

That alone would have failed every old rename of a directory inside the grant, because the follower could not tell it from the rename of a directory above the grant. The shard now marks a rename whose old path the key reads whole.

**Cost:** after such an error, the user fetches the directory with `get -r`.

**Tests:** `tests/regressions/test_follow_skips_files_of_old_rename_into_grant.py`.
