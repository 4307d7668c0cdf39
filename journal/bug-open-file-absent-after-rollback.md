# A rollback of North made open files "not found"

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** North was rolled back during `follow --output-directory`, which called 63 of 250 files purged and exited with 0. `get` and the library reported exit status 3.

**Cause:** only opening a file distinguished a purge from a missing event. An open reader that fetched its layout again passed the shard's "not found" on.

**Fix:** it then checks that the site has the file's event, and otherwise fails as in any replaced history. If the event is there it asks again, because North may have caught up between the two requests.

**Cost:** two more requests for an open file that was purged.

**Test:** `RejoinTest.OpenFileIsNotCalledAbsentAfterARollbackOfNorth`.
