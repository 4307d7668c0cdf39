# A file that was closed just before the fence lost its name

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** 2 to 5 of about 60 files whose last `close` on a mount had succeeded were recovered as incomplete, and a rejoin set them aside. Version 0.6.0 published a file in its `close`.

**Cause:** only the role `switching` accepted the publication of a sealed draft.

**Fix:** a fenced site accepts it too. A rejoin already waits for such drafts, whose recovery also appended an event.

**Test:** `RejoinTest.SealedFileGetsItsNameAtAFencedSite`.
