# An aborted multipart upload left an open dataset

**Found by:** an independent test of the connectors, by a model that wrote none of the code.

**Symptom:** the first upload into a new dataset was aborted after one part. The empty dataset stayed, so `follow` of the finished proposal never ended.

**Cause:** a segment belongs to a dataset, so the first row creates it. Only a deletion removed implicit directories.

**Fix:** the abort removes the dataset if it is implicit, and has neither an event nor a draft. The first version looked only at the key's own uploads, and an independent test showed that it ended the followers of another writer's first file; `ListDrafts` now shows a server the drafts of every key. It uses the servers' key, because an uploader need not have a delete grant.

**Cost:** a follower of that dataset itself ends with "removed", also if another writer is about to store its first row. A leader of 0.6.0 shows no other drafts.

**Remaining:** a PUT that is refused or interrupted, and an upload that expires, leave their dataset too; `paldera rm -r` removes it. Removing it at such an error was rejected: clients repeat the PUT, and the removal would have ended the dataset's followers. Letting a proposal's follower skip datasets without events was rejected, because it would exit with 0 while the first file of one is being written. The exact fix is a dataset that gets its name at its first publication, which changes the order of a parent's and a child's events at both sites.

**Tests:** `tests/regressions/test_aborted_upload_leaves_open_dataset.py`, whose `test_refused_put_leaves_open_dataset` is expected to fail.
