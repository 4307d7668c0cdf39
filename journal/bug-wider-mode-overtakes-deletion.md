# A wider mode reached North before a deletion below it

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** a user deleted or restricted a file in a private dataset, and then made the dataset or its proposal public. Behind a backlog, North applied the `chmod` first, and other users read the file there.

**Cause:** the mode of a dataset's root is an event of the parent dataset. [Files waited for their ancestors' permissions](permissions-ahead-of-events.md), but nothing waited in the other direction.

**Fix:** an event that adds a read or search bit to a dataset's root waits for the last deletion, move or restriction that each dataset at or below it has in the backlog when North reaches the event. That snapshot contains every earlier event, so no clock is involved.

The two waits would form a cycle: the wider mode waits for a deletion, which follows a file, which waits for the mode. So a file now waits only for the last event that removed a permission or changed the owner. All later modes are wider than that one.

**Open:** the cycle remains if the same directory is restricted, given to another owner or created again later in the backlog. The wider mode then does not wait, as before. A `chown` is such a restriction itself. To break that cycle North must know which files preceded the event:

| Option | Why not |
|---|---|
| Order the events by their times | The existing guarantee for new files would depend on the servers' clocks, which may differ by 10 minutes without a warning. Every ancestor would have to be evaluated at that time, because a later `chmod` of a nearer one also closes the cycle |
| The `chmod` stores the positions of all datasets below it | Exact, but it needs every shard, and the event has no bound on its size |
| North publishes the event, and shows the former mode until the backlog has passed | No cycle, but the stored mask outlives a promotion, and the sites then disagree |

**Cost:** before each `chmod` of a dataset's root, North publishes the earlier events and reads the local mode. A wider one takes two WAN round trips and one reading of the backlog's events below it, and for a proposal or beamline a listing of each shard's backlog. While it waits, so do the later datasets of its parent.

The wider modes of one parent were at first checked one after another: a backlog of 100 small datasets from `cp -a` took 7 s on an overloaded machine, against 1.7 s without the check and 15 s with its first version.

**Checking them concurrently.** Only one step needs the earlier events to be published: reading the previous mode, which tells whether the event widens it. But if the dataset has no restriction in its backlog, the event has nothing to wait for, whatever that mode is. `WideningLookahead` establishes this for up to 64 events at once, after they were fetched, so its snapshot still contains every earlier event. Any other result, including an error, leads to the full check.

- Its batches double from 1, because an attempt ends at its first dependency. With a fixed size, a backlog in which every dataset has a deletion would be read up to 64 times.
- It leaves out proposals and beamlines, and datasets with more than 512 events in the backlog. A `chmod` that widens nothing would otherwise wait for a long read.

200 datasets of one file in the simulator, with a round trip of 22 ms:

| No `chmod` | One after another | Concurrently |
|---|---|---|
| 0.53 s | 14.2 s | 0.87 s |

`CopiedTreeTest` bounds that time. `AccessDependencyTest.NoneOfManyWiderModesOvertakesADeletion` fails if the lookahead passes a deletion.

**A second independent test broke the first version twice.**

| Find | Fix |
|---|---|
| `chmod 555` of a directory with mode 0700 counted as a restriction, and did not wait | Only read and search bits are compared, because North accepts no writes |
| `cp -a` ends with wider modes of the subdirectories and of the root. The former counted as restrictions, so one unreadable file held back all later datasets of the proposal | A change is a restriction only if it removes a reader, judged by the entry's earlier events or its copy at North, and a rename only if it changes the directory. An unreadable file before a real restriction is [published without its bytes](bug-removed-dataset-holds-back-others.md) |

**Tests:** `MissingFileTest.FileBeforeADeletionThatAWiderModeAwaitsHoldsBackNoDataset`, and `WiderModeTest` in `tests/simulation`. `TemporaryModeDoesNotOvertakeADeletion` is the expected failure.

`AccessDependencyTest.FileOfARemovedDatasetGetsTheLastModeOfItsAncestors` polled for a name that North may publish together with its deletion, and failed with the new timing. It now compares the sequence numbers of the two events.
