# `put -r` made its private dataset again without its mode

**Found by:** a review of [the fix for directories](bug-put-recreates-private-directory.md).

**Symptom:** the dataset was removed during the upload, and the remaining files went into a new one that the proposal's group could read.

**Cause:** opening a segment makes a missing dataset, whatever the file's `creates_parents` is. The files then found a parent.

**Fix:** the upload keeps the id of the dataset's root. A file directly in it names that as its ancestor, as on a mount, and is restricted to its owner in a successor. Making a subdirectory expects that root, and fails otherwise.

**Rejected on paper:** ancestor ids for all files miss a subdirectory that the upload makes in the successor, because a file's own directory counts as where its owner has put it.

**Cost:** not measured; the close of a file in a dataset's root carries one id. The dataset still returns without its mode, so the files' names are visible.

**Test:** `tests/regressions/test_put_recreates_private_dataset.py`.
