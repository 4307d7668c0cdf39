# A false `identical_file_id` rebinds a vacated name (open)

Suspected in [the audit of requests](request-audit.md), and reproduced by a model. During a WAN cut, a key binds the name of a deleted file to other bytes of the same size and CRC. The sites then return different bytes for one path until North catches up. It needs a program that sets the field without calling `ConfirmFileRange`, a crafted collision, and the right to write the path and to compare the file.

**Cause.** The state machine cannot read cells, so it trusts the claim that a server has compared the bytes. The rewrite of a lost file trusts it too, but waits for North's acknowledgement in any case.

**Options,** none of which was implemented:

| Option | Obstacle |
|---|---|
| A signed proof from `ConfirmFileRange` | It covers the compared bytes, not the rows that the key has appended |
| Compare the cells' checksums | They are CRCs too. The test's collision lies within one data cell |
| Ignore the field without the admin grant | `put` of the same bytes after `rm` would fail during a WAN cut, which the manual permits |
| Give the new file the rows of the deleted one | The extents of a segment could then exceed its length, which `check_rows_are_distinct` refuses for later commits |
| The leader reads and compares both files before it commits | Sound, and left to try. The comparison of up to 1 TiB must outlast a call and a leader |

**Test.** `tests/regressions/test_false_identical_file_id_rebinds_vacated_name.py`, an expected failure.
