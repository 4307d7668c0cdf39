# A restored dataset got the owner of its removed successor

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** another user made and removed a dataset of the same name. After `restore`, that user owned the directory, and the owner of the files could not reach them.

**Cause:** a dataset's root returned with the access that was last recorded for its path.

**Fix:** a restore first makes the missing roots from the top down, each with the access of the id that the deletion names.

**Test:** `ReplacedAncestorTest.SecondRemovalDoesNotExposeTheRestoredFile`, which had expected the wrong owner.

**Cost:** one more read and commit for each level when a restore brings a dataset back.
