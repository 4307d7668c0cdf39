# `wait --remote-safe` called an unknown name absent

**Found by:** a model that read the callers of the client's lookup.

**Symptom:** at a primary that was rolled back during a WAN cut, a wait for a remote-safe file said that it does not exist, while a lookup said that North may have it.

**Cause:** the wait confirms an absent name with a lookup, but passed on only its "not yet replicated", and turned every other error into "not found".

**Fix:** it passes on every error that is not a miss.

**Cost:** after a restart of the whole primary, a wait for an absent name takes as long as `stat` does.

**Test:** `RemoteSafetyTest.WaitAtRolledBackPrimaryDoesNotCallReplicatedFileAbsent`.
