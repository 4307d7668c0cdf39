# `s5cmd mv` deleted an object whose destination was its own key

Found by a further independent test of the clients, by a model that wrote none of the code. In a staging dataset the file was gone for good.

**Cause.** A copy onto itself answered 200, and the client then deleted its source.

**Fix.** Such a copy is 400 unless it has `REPLACE` and metadata other than the default content type. Requiring only `REPLACE`, as Amazon does, failed: s5cmd always sends it.

**Cost.** A copy onto itself cannot remove all metadata. A move onto itself with new metadata still deletes the object.

**Tests.** `tests/regressions/test_s5cmd_move_onto_same_key_deletes_object.py`.
