# A false `identical_file_id` rebound a vacated name

Suspected in [the audit of requests](request-audit.md), and reproduced by a model. During a WAN cut, a key bound the name of a deleted file to other bytes of the same size and CRC. The sites then returned different bytes for one path until North caught up. It needed a program that sets the field without calling `ConfirmFileRange`, and a crafted collision.

**Cause.** The state machine cannot read cells, so it trusted the claim that a server had compared the bytes. The rewrite of a lost file trusts it too, but waits for North's acknowledgement in any case.

**Fix.** In format 5 the claim needs no trust: the shard discards the writer's rows, and the new file shares the rows of the deleted one. A false claim therefore stores the old bytes. An honest writer's `ConfirmFileRange` has just verified and repaired those rows. A deleted file that is lost, or whose bytes the site never had, releases no name.

**Wrong guess.** Sharing was first rejected because the extents of a segment would exceed its length. That holds only for inline extents. They now move to an extent list, which counts once and has several owners, as for hard links.

| Rejected | Obstacle |
|---|---|
| A signed proof from `ConfirmFileRange` | It covers the compared bytes, not the rows that the key has appended |
| Compare the cells' checksums | They are CRCs too. The test's collision lies within one data cell |
| Ignore the field without the admin grant | `put` of the same bytes after `rm` would fail during a WAN cut, which the manual permits |
| The leader reads and compares both files | The comparison of up to 1 TiB must outlast a call and a leader |

**Cost.** None for users. The discarded rows are reclaimed like those of a repeated write.

**Tests.** `tests/regressions/test_false_identical_file_id_rebinds_vacated_name.py`; two tests in `src/metadata/service/client_claims_test.cpp`.
