# `mv` to another dataset deleted what it had not copied

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** `mv` of a dataset beside h5py left a valid file with 5 of 20 frames, and every call of the writer succeeded. Beside a job on another host, 63 of 190 closed files of a staging dataset were under neither name. The copy also lacked the mark `incomplete` and the state `aborted`.

**Cause:** a rename across datasets fails with `EXDEV`. `mv` then copies the tree, and removes whatever the source has by then.

**Rule:** the process of such a rename is a *mover* of the source, until it exits or removes it. It may remove only the versions that it had before its copy: the source at the rename, and each entry at the first listing of its directory (`MoveSource`). It may neither open nor remove a file that has a writer, nor open an incomplete file or a directory of an aborted dataset. `mv` and `shutil.move` remove nothing after a failed copy. The shard checks a staged file's version and lease with the deletion (`DeleteFile.closed_staged_version`, format 7).

| Option | Verdict |
|---|---|
| Another error than `EXDEV` | `shutil.move` copies after any error |
| Refuse unfinished datasets | Breaks the ordinary `mv` |
| Refuse entries that changed after the dataset's time at the rename | Needs no memory. But it needs a strictly increasing time on every kind of change, a check of all ancestors, and a time for each dataset below the source |
| Permit only what the mover has opened | Refuses the removal of a temporary file after a failed rename. Links are not opened |
| **Permit only what it has first listed** | Chosen. It needs no clock |

Only the chosen option was built.

**Cost:** about 50 bytes of the mount's memory for each entry of a move in progress, outside `memory_budget`, and one more round trip for each file and directory that a mover opens. A long-lived process that has failed a rename and listed its source cannot remove later files there until it repeats the rename.

[Later fixes](bug-move-after-other-rename-errors.md) extend the rule to other errors of the rename.

**Not covered:** a move to another mount or file system, whose rename the kernel refuses by itself, and a copy and a removal by separate processes. Before format 7 the shard checks the version, but only the mount checks the lease.

**Tests:** `tests/cluster/test_mount_moves.py`, `MoveSourceTest` and `StagingTest.ConditionalDeletionRequiresTheClosedVersion`.
