# Polls for missing names stalled North's S3 reads during a WAN cut

**Found by** an independent test of the connectors, by a model that wrote none of the code.

**Symptom:** 30 jobs polled for a directory once a second. A listing of remote-safe data with their key got no response in 60 s, and with 120 polling keys another key's GET took 38 s.

**Cause:** every miss waited six failure timeouts for the primary, however long the cut had lasted, and held a permit and memory of its gateway meanwhile.

**Fix:** after a failed request, a server calls any server of the primary every 500 ms until one answers. While those calls fail, it lets one request at a time wait, and fails the others at once with the same error. A failed request alone is no evidence, because it needs the leader of one shard.

**Rejected:** failing every miss at once. A single client's first request after the end of a cut would then fail although the primary answers.

**Cost:** for up to 500 ms after a cut, concurrent misses still fail.

**Test:** `UnreachablePrimaryTest.OneMissAtATimeWaitsDuringACut`.
