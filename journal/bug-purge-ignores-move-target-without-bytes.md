# A purge ignored a move's target that the primary never got

**Found by:** a review of the code, by a model.

**Symptom:** North publishes the target of a move [without its bytes](bug-removed-dataset-holds-back-others.md), is promoted, and becomes the primary of a new site. The search for unreplicated copies no longer finds the target, and so does not hold back the purge of the source, which has the only bytes.

**Cause:** the search visited only datasets with `has_unreplicated_loss`, which a file in `missing_file_ids` does not set.

**Fix:** it uses `may_have_unreplicated_loss`. The client's other direct use of the flag is for format 1, which has no missing files.

**Test:** `MissingFileTest.MoveTargetThatThePrimaryNeverGotIsAnUnreplicatedCopy`.
