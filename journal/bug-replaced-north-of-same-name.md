# A primary accepted two replica sites of one name

**Found by** a review of the check of the peer's name, by a model.

**Symptom.** North is replaced by an empty site of the same name, and the former one starts again. Both pull and acknowledge, so the primary calls files remote-safe that the new North lacks. This was read in the code, and not run with three sites.

**Cause.** The primary knew its replica only by name.

**Fix.** Each site has a random id in its cluster map. The primary records that of the site which answers at its configured peer addresses, and refuses the comparisons and acknowledgements of any other. Trusting the newest id instead would lock a North out for good that had once started without its volumes.

**Cost.** A new North replicates only once the primary's manager has reached it, which needs etcd. Each manager fetches the peer's map every second.

**Test.** `SiteHistoryTest.ReplacedNorthOfTheSameNameAcknowledgesNothing`.
