# Three gaps in the guards of a move between datasets

**Found by:** an independent test, by a model that wrote none of the code, after [the guards](bug-move-deletes-uncopied-files.md) were added.

| Symptom | Cause | Fix |
|---|---|---|
| `shutil.move` to a target without a parent left 5,000 of a file's 20,000 bytes, lost 30 of 83 closed files, and made an aborted dataset open | The kernel fails that rename at a lookup, and sends no `RENAME`. Only `EXDEV` made a mover, but `shutil.move` copies after any error | A lookup that misses reads its caller's system call. After any failed rename, the process becomes a mover if the thread's next open is that of the source, and for a directory stays one only if it then makes the target (`FailedRenames`) |
| A refused `mv` of an open or incomplete file removed the existing target | After `EXDEV`, `mv` unlinks the target before it opens the source | The rename makes the checks of the open, and fails with `EBUSY` or `EPERM` |
| After one refused rename, a process could never list an aborted dataset | It became a mover before the check | A refused rename makes no mover. For a directory, only the `mkdir` of the target after the listing fails, once; for a file, the next open |

| Option | Verdict |
|---|---|
| Resolve the source path of the system call | A lookup from the mount into itself can wait for the locks of that rename, and a lexical resolution fails at symbolic links. Not built |
| Inspect the caller at every miss | Every creation would pay. Not built: `shutil.move` tests its target first, so only a thread's repeated miss is inspected |
| Refuse the one listing after a refused rename | `os.walk` hides that error. Not built |
| Forget the rename at the thread's next miss | Built first, and wrong: the copy of a file tests its target before it opens the source |
| Any open of the source's base name makes a mover | Built first: the model test got `EBUSY` in 2 of 8 runs. A base name now matches only directories, and the `mkdir` must follow |
| Check the file under the rename's path lock | Built first, and deadlocked: `fetch_entry()` locks the path too |

**Cost:** a read of `/proc/PID/syscall` when a thread misses the same name twice, as in `stat` and then `creat`; its time was not measured. Up to 8,192 small records. The rename of an open file to another dataset fails with `EBUSY` instead of `EXDEV`.

**Not covered:** a mount that may not trace its caller does not see the missing parent. Nor does any mount see a rename onto an existing file that the kernel refuses by itself, and a rename that ends with `ESTALE` makes no mover. A process that has moved a directory above an aborted dataset or an incomplete file is a mover, and cannot open those.

**Tests:** the last six of `tests/cluster/test_mount_moves.py`, and `FailedRenamesTest`.

A third independent test moved four datasets at once to `archive/2027/01/10`, and lost bytes of 7 and 14 of 80 open files. Another mover had made a parent between the test of the target and the rename, so the second miss was deeper and was not inspected. A miss below the previous one now counts too: `FailedRenamesTest.MissBelowThePreviousOneIsRepeated`.
