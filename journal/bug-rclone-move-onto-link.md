# `rclone move` onto a link to its source deletes the only copy

Open. Found by a further independent test of the clients, by a model that wrote none of the code. With `selected/frame.h5` a link to `../raw/frame.h5`, `rclone move raw selected` copies nothing and deletes the file. In a staging dataset it cannot be restored.

**Cause.** S3 shows a link as an object with its target's size, time and digest, so rclone finds the destination identical. Its DELETE is an ordinary one.

**Why it is not fixed.** No change was built. The HEAD of the link is the same request that `rclone check` and `rclone sync` send, for which the target's values are right: other values would make every check of a linked tree fail. Refusing the DELETE needs an index of the links that lead to a file, across datasets, which the store does not keep.

**Tests.** `tests/regressions/test_rclone_move_onto_link_deletes_target.py` shows it.
