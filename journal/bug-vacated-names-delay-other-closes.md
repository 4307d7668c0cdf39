# Closes that wait for a vacated name delay a client's other closes

**Found by:** a review of the code and the journal, by a model.

**Symptom:** during a WAN cut, a client writes several names that were just deleted. Its closes of other names in that shard then waited too: 16 s behind six such names, with a failure timeout of 3 s.

**Cause:** a client has four mutation requests for each shard, and the leader [held such a request](waits-that-hold-resources.md), with its whole batch, while it waited for North.

**Fix:** the leader answers at once without storing an outcome, and the client repeats the mutation until three failure timeouts have passed. Its last attempt gets the final refusal. With an earlier client or server, the leader waits as before.

**Cost:** a command for each repetition, and up to 250 ms between the acknowledgement and the close.

The same review found two more unbounded holds:

- Creating a dataset nests `Mutate` in `Mutate`, and the outer calls could fill the memory share that the inner ones need. A server now makes at most 32 such calls at a time for each shard and depth.
- A `wait` for a directory kept the paths of all lost files of a dataset, in each request. It now keeps one for each requested path. No test measures that. At a site of format 1 the client still walks the directory, with one page for each level.

**Tests:** `tests/regressions/test_waits_for_vacated_names_delay_other_closes.py`, `DependencyTest.MutationsThatWaitForVacatedNamesDelayNoOtherMutation` and `DependencyTest.CreationsOfDatasetsLeaveMemoryForTheCallsThatTheyWaitFor`.
