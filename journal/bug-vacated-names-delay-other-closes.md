# Closes that wait for a vacated name delay a client's other closes

**Found by:** a review of the code and the journal, by a model.

**Symptom:** during a WAN cut, a client writes several names that were just deleted. Its closes of other names in that shard then wait too: 16 s behind six such names, with a failure timeout of 3 s.

**Cause:** a client has four mutation requests for each shard, and the leader [holds such a request](waits-that-hold-resources.md) while it waits for North. The same review found two more unbounded holds, which no test shows: nested `Mutate` calls can fill one memory share, at about 131,000 concurrent creations of datasets, and a `wait` for a directory [reads pages outside any budget](server-memory.md).

**Not fixed.** Left to try: answer at once, and let the client repeat the mutation outside its four requests. It was not built.

**Tests:** `tests/regressions/test_waits_for_vacated_names_delay_other_closes.py`, expected to fail.
