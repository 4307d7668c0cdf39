# A merged or recovered file passed to the owner of its new directory

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** after a rejoin, and under `.recovered/`, a file from `put`, S3 or the library belonged to another user or group, who could read it.

**Cause:** such a file inherits its owner. Restricting it set only its mode, and a merge compared only the owners of private directories.

**Fix:** a file that would inherit another owner or group stores the former ones, by the rule of a restore (`topology/inherited_access.h`). A rejoin reads the roots of datasets from the discarded history. A reconciliation has replaced that history by then, so it stores root; the exact owner would need a new field in the history mark.

**Test:** `InheritedOwnerTest`, `FormerAncestorsTest.RecoveredFileKeepsTheOwnerOfItsDirectory`.

**Cost:** a merge looks each directory up at both sites. If the owner of a dataset's root or of a directory above it differs, all merged files below are restricted and reported, also those with their own owner.

## Root also if only the mode differed

An independent test lost a `chmod 750` of a dataset's root. `reconcile` stored its files without an owner as 0600 root:root, although both sites had the same owner; 0.6.0 kept that owner. `Dataset.exposed_sequence` does not record whether the mode or the owner differed, and the merge of the parent has replaced the root's entry by then.

Using the primary's owner, or not marking a difference in mode, would expose files again.

**Fix:** in format 7 the mark stores the effective mode and owner of the dataset's root (`Dataset.exposed_access`), so a reconciliation stores the former owner instead of root. The [repeated `chmod`](bug-merge-drops-lost-chmod.md) also removes the reported case, but not one in which the primary has widened the root.

**Cost:** one lookup over the WAN for each marked dataset.

**Tests:** `InheritedOwnerTest`, which expected root for these cases, `RejoinTest.ReconciliationKeepsTheOwnerIfOnlyTheModeDiffers` and `MergedAttributesTest.FileKeepsItsOwnerIfTheSurvivorHasWidenedItsDataset`.

## Root also below `/reconciled`

A file that was set aside inherited root from its new directories, with mode 0600. It now stores the owner and group that it had inherited. A deleted or incomplete one still does not, because another owner's directory may have its path. No mark covers a staged file, so its directories are read from the discarded histories. Tests: `MergedAttributesTest.FileThatIsSetAsideKeepsItsInheritedOwner`, `RejoinTest.StagedFileDoesNotPassToTheOwnerOfItsDatasetAtThePeer`.
