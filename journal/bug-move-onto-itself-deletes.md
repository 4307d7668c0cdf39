# `s5cmd mv` deleted an object whose destination was its own key

Found by a further independent test of the clients, by a model that wrote none of the code. In a staging dataset the file was gone for good.

**Cause.** A copy onto itself answered 200, and the client then deleted its source.

**Fix.** Such a copy is 400 unless it has `REPLACE` and metadata other than the default content type. Requiring only `REPLACE`, as Amazon does, failed: s5cmd always sends it.

**Cost.** A copy onto itself cannot remove all metadata.

**A move onto itself with new metadata.** s5cmd 2.3 sends the same requests for `mv --metadata` as for `cp --metadata` and `rm`. It was therefore first left open as impossible to fix, on the wrong premise that this `rm` must succeed. In format 5 the gateway records a self-copy by a client with s5cmd's user agent, that of the AWS SDK for Go v1, in the file's record. Such a client's deletion of only that key is then 409 `ObjectMovedOntoItself` for 10 minutes, and at least once. The duration covers a retry whose first refusal was lost, and the one refusal covers a move that pauses for longer. Refusing only on the connection of the copy was rejected, because the requests can use different gateways.

**Cost of that.** A commit for each such copy, and a lookup for each single deletion by such a client. `s5cmd rm` of one key fails after `s5cmd cp --metadata` onto itself; a deletion of several keys and other clients are not refused (`test_s5cmd_rm_fails_after_self_copy`, expected to fail).

**Other routes,** which later independent tests found. `aws s3 mv --recursive` onto its own prefix deleted the objects that it copied in parts or with new metadata. Its user agent names the command, so that copy is now 400; [s3fs](bug-s3fs-move-onto-itself.md) has a guard too. Any other program that stores new metadata and then deletes the key gets what it asks for. `s5cmd mv` of a staged link onto itself deleted the link, because only the target's path was compared; the key now is too.

**Tests.** `test_aws_move_onto_same_prefix_deletes_large_objects.py`, `test_aws_move_with_metadata_deletes_objects.py`, `test_s5cmd_move_of_link_onto_itself_deletes_link.py`, `tests/regressions/test_s5cmd_move_onto_same_key_deletes_object.py` and `test_s5cmd_move_with_metadata_deletes_object.py`.
