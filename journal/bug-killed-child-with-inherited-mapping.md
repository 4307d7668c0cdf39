# A killed child with only an inherited mapping was not noticed

[The exact last close](bug-guessed-last-close.md) deleted this fix with the searches of `/proc`, so even a child that had written half of the file went unnoticed again. It is restored in `InheritedMappings`, and decides only the mark, never the time of a publication.

**Found by:** a review of [an earlier fix](bug-killed-writer-passes-as-complete.md), by a model.

**Symptom:** a program mapped a new file, closed the descriptor and forked. A signal ended the child half-way, and the file was published without the mark `incomplete`.

**Cause:** such a child sends no request that names it, at its start or at its end.

**Fix, in part:** once a mapping has outlasted a descriptor, the mount looks every 50 ms for new descendants of the writers that have the mapping, and keeps a pidfd of each. A signal that ends one counts as for a holder of a descriptor.

The exit of a child with dirty pages waits for their write-back. So before it replies to one, the mount also looks for a recent child of a mapper that a signal is ending. Its mappings have left `/proc` by then, so it counts if it has started no program since its fork.

**Not fixed:** a child that is killed before the next poll and has no dirty pages or several threads, and before Linux 6.15 one that is reaped before it. Without dirty pages, neither its fork nor its exit sends a request. Only the kernel's process connector reports every exit; it needs root in the initial namespaces, and was not built.

**Cost:** the poll, for each such file, and at each of its write-backs a look at the processes of the last 100 ms. A pool that is terminated with the mapping marks the file.

**Tests:** `tests/regressions/test_child_killed_before_writing_its_mapping_is_not_noticed.py`, whose first test is expected to fail unless a poll happens to meet the child.
