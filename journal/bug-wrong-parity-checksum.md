# A row with a wrong parity checksum could be neither compacted nor written again

**Found by:** the developers, who are models, from reading the code.

**Symptom:** the compactor copied such a row again and again. Writing the same file again was refused as other bytes.

**Cause:** a copy had to have all checksums of the original, but it is encoded anew, and so has the right parity checksums.

**Fix:** at format 3, a relocation compares only the checksums of the data cells. A repeated write accepts a wrong parity checksum if all data cells are readable and equal, and then stores the row again. With a data cell missing it is still refused, because the parity is then the evidence.

**Tests:** `StateMachineTest.RowWithAWrongParityChecksumIsRelocatedAtFormat3`. The repeated write of such a row was not run. `tests/regressions/test_wrong_parity_checksum_prevents_compaction.py` shows the compaction on real processes.
