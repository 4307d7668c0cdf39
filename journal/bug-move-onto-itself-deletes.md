# `s5cmd mv` deleted an object whose destination was its own key

Found by a further independent test of the clients, by a model that wrote none of the code. In a staging dataset the file was gone for good.

**Cause.** A copy onto itself answered 200, and the client then deleted its source.

**Fix.** Such a copy is 400 unless it has `REPLACE` and metadata other than the default content type. Requiring only `REPLACE`, as Amazon does, failed: s5cmd always sends it.

**Cost.** A copy onto itself cannot remove all metadata.

**Open: a move onto itself with new metadata.** No fix is possible in the gateway. A recording of s5cmd 2.3 shows that `mv --metadata` sends the same CopyObject as `cp --metadata`, with the user agent of Amazon's Go library, and then an ordinary deletion. So it is the sequence of `cp` followed by `rm`, of which the first must succeed and the second must delete. Refusing deletions for some seconds after such a copy would break those two. Refusing only a deletion on the connection of the copy was considered and not built: with several objects or a load balancer the two requests use different connections, so the loss would remain, and a program that changes metadata and then deletes would fail. Refusing the copy would break `s5cmd cp --metadata`. Outside staging datasets the file can be restored.

**Tests.** `tests/regressions/test_s5cmd_move_onto_same_key_deletes_object.py`; `test_s5cmd_move_with_metadata_deletes_object.py` is expected to fail.
