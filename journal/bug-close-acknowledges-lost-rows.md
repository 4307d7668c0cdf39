# A close succeeded although the site knew that earlier rows were lost

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** more than m disks failed while a file was open in the C library, another on a mount, and a multipart upload was unfinished. `status` counted lost segments. Both closes and the completion then succeeded, and none of the files could be read.

**Cause:** a commit checked only the extents of its own request, and those not for damage. North published its copies in the same way, so a lost copy could make a file remote-safe.

**Fix:** the leader refuses a close, an `fsync`, a staged version, a completion, a relocation and North's `ApplyEvent` while an extent of the result lies in a segment for which `needs_restore()` holds. Extents that the commit replaces or truncates do not count. A write gets `kDataLoss` as the operation's `refusal`, so a repetition keeps its first outcome and the state machine is unchanged. S3 answers `InvalidPart`. North gets `kUnavailable`, because to a replicator `kDataLoss` means that the primary cannot read the file; it then copies the file again. A new extent that the state machine would refuse with `kSealed` is left to that, because its writer can still store the row elsewhere. Drafts are recovered as before.

`LostSegments` keeps the datasets with a lost segment in the leader's memory, from the effects of commands and from a scan of the damaged segments at a takeover and when a server changes its state. Commits do not wait for that scan, which can take long during a rebuild: until it ends they check their extents directly. Marking the drafts in the state machine was rejected, because it needs an unbounded scan in one command, and a reversal when disks return.

**Cost:** a normal commit makes one lookup in an empty map. In a dataset with a lost segment, each such commit reads the file's extent list, in turns of `ReadScheduler`.

**Tests:** `LostRowTest` in `tests/simulation`.
