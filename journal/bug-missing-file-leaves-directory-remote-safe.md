# A directory was remote-safe although a file below it was lost at both sites

Found by an independent test of the operator's tools, by a model that wrote none of them. North had published an unreadable file [without its bytes](bug-removed-dataset-holds-back-others.md), was promoted and got a new replica. `wait --remote-safe` for the file's directory succeeded.

**Cause.** A directory is searched for lost files only if its dataset has `has_unreplicated_loss`, which only a `lost` event or an acknowledgement set. A replica that copied such a file from the promoted site had the same fault after a role switch.

**Fix.** A dataset with `missing_file_ids` is searched too, in any format. In format 5, a file that is published without bytes and is not listed sets the flag. Setting it for listed files as well was rejected: the flag is permanent, and those files may still arrive.

**Remaining.** A replica that copied such a file before format 5 has no flag for it.

**Test.** `tests/regressions/test_directory_with_missing_file_is_remote_safe_after_promotion.py`.
