# `rclone move` replaces the target of a link that it has taken for a copy (open)

**Found by:** two independent tests of the clients, by models that wrote none of the code.

**Symptom:** the staged link `applied_mask` leads to `mask`. A move of two local files finds `applied_mask` equal, deletes its source, and replaces `mask`. The first bytes are then nowhere.

**Cause:** [aliases](bug-rclone-move-onto-link.md) guard only deletions, and the gateway does not see the deletion of a local file.

**First attempt:** rclone's upload or copy over a staged entry passed the same check as its deletion. That stopped the plain move, but [refused ordinary updates permanently](bug-link-guard-refuses-ordinary-updates.md), and was undone. It also missed `--fast-list --size-only`, whose listing records no alias.

**Second attempt:** a recursive listing also recorded each link to a staged file. The move with `--fast-list --size-only` then failed and lost nothing. But `rclone copy` with these options failed too, for a tree that had the link itself and a changed `mask`.

**Why it is open:** `--dump headers` shows the same methods and URLs for that move and that copy: HEAD of the directory, the listing, and PUT of `mask`. No rule by key, client or age can refuse only the move. A plain move adds a HEAD of the link, as does a copy of a downloaded tree. A refusal that expires only delays the loss: the local file is already deleted, and the repeated move replaces the target.

**Not tried:** keeping the replaced version of a staged file that has an alias. That refuses nothing, but needs stored state with a retention period.

**Tests:** `tests/regressions/test_rclone_move_overwrites_target_of_compared_link.py` and `test_rclone_fast_list_move_replaces_link_target.py`, which are expected to fail. The first passes if the upload ends before the comparison.
