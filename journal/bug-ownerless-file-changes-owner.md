# A merged or recovered file passed to the owner of its new directory

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** after a rejoin, and under `.recovered/`, a file from `put`, S3 or the library belonged to another user or group, who could read it.

**Cause:** such a file inherits its owner. Restricting it set only its mode, and a merge compared only the owners of private directories.

**Fix:** a file that would inherit another owner or group stores the former ones, by the rule of a restore (`topology/inherited_access.h`). A rejoin reads the roots of datasets from the discarded history. A reconciliation has replaced that history by then, so it stores root; the exact owner would need a new field in the history mark.

**Test:** `InheritedOwnerTest`, `FormerAncestorsTest.RecoveredFileKeepsTheOwnerOfItsDirectory`.

**Cost:** a merge looks each directory up at both sites. If the owner of a dataset's root or of a directory above it differs, all merged files below are restricted and reported, also those with their own owner.
