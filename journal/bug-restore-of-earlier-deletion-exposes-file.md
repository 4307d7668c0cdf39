# A file that was deleted before format 7 returned exposed

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** its private directory was made again with mode 0755, and after `restore` other users could read it.

**Cause:** such a deletion has no ancestor ids, so nothing was compared.

**Fix:** a directory that had its path before the deletion is the same one. Any other is compared with the record that formats 3 to 6 keep by path. That record is of the last removal, so a second removal of the path still hides the first.

**Test:** `ReplacedAncestorTest.WiderModeRestrictsAFileThatWasDeletedInFormat6`.

**Cost:** as for other restores.
