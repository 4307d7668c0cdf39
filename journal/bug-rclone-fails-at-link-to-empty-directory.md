# `rclone purge` always failed at a link to an empty directory

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a tree had the link `scratch` to an empty directory outside it. Every purge got 409 "scratch lies below the symbolic link scratch".

**Cause:** [an earlier fix](bug-purge-leaves-dangling-link.md) lists the key `scratch/` and refused its deletion, expecting that the link would dangle in the next attempt. A target outside the tree is never deleted.

**Fix:** that is the link's only key, so its deletion deletes the link, with the usual check of aliases. It is still refused if the directory has entries, or the key lies below another link. Succeeding without a deletion was rejected: the purge would exit with 0 and leave the link.

**Cost:** one listing for each such deletion. `rclone rmdirs` with directory markers deletes such a link as it does an empty directory; the target stays.

**Tests:** `tests/regressions/test_rclone_fails_at_link_to_empty_directory.py`, and `test_directory_key_deletes_only_a_link_to_an_empty_directory` in `tests/interop/test_s3_links.py`.
