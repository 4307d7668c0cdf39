# `follow --from` refuses the current history after a run from the start

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** after a rollback, `follow --from N --output-directory` exits with 1 and asks for a run without `--from`. After that run it can still refuse a number of the current history.

**Cause:** the [check of the history](bug-resumed-follower-skips-files.md) uses the download with the highest file id below N. A download of the replaced history stays in the directory, and decides until a current one has an equal or higher id below N.

**Fix:** a run from the start in an existing directory records its last applied event, with that event's time, in a second extended attribute. `--from N` is accepted if that event is N - 1 or later and the site has it; such a run extends the record. Otherwise the downloads decide as before, so a missing or outdated record can only cause the refusal.

**Rejected on paper:** advancing the checkpoint with every event, after which a follower could not continue at a replica that is behind. Removing the check would omit files without an error. Comparing the downloads with all file events before N would miss omitted directories and links.

**Cost:** one `fsetxattr` for each batch of events in those runs. A mount before 0.6.0 refuses the new attribute, for example from `rsync -X`.

**Replaced:** [Followers now resume only from an event id](bug-sequence-number-is-no-position.md), so both checks are deleted. `test_mirror_from_skips_files_of_replaced_history` covers ids of both histories.
