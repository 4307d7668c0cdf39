# Repeated moves ended in a false depth limit

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** two empty directories were moved into each other and back. The 60th move was refused as deeper than 64 components, for ever.

**Cause:** the stored bounds of a subtree only grow, and each move adds the child's to its new parent.

**Fix:** in format 7, a move that the bounds would refuse first walks the subtree, up to 4,096 entries. The result is not stored, so the state and the replica's replay stay as they are.

**Not fixed:** a larger subtree is still judged by its stored bounds, because one command must not scan without a limit.

**Tests:** `DirectoryMoveTest`.
