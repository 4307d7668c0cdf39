# A rejoin reused the extents of a file that was recorded as lost

**Found by** a review of the rejoin, by a model.

**Symptom.** The fenced site has recorded a common file as lost. After the rejoin it publishes that file with the old extents, without reading them, and acknowledges it.

**Cause.** Only a segment that was marked as damaged prevented the reuse. One whose servers are gone is not marked.

**Fix.** Such a file is copied from the peer.

**Test.** `RejoinTest.FileThatIsRecordedAsLostIsCopiedAgain`.
