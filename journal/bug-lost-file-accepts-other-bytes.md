# A lost file accepted other bytes of equal CRC

Known from reading the code, and confirmed by an independent test by a model that wrote none of it. All files of one size that end in their own CRC-64 have the same checksum.

**Cause.** A close over a file recorded as lost compared only size and checksum, although the file keeps the checksum of every cell.

**Fix.** In format 3 the close must name the lost file in `identical_file_id`, after `ConfirmFileRange` has compared the k+m cell checksums of every row. That comparison needs a flag in the request, because an older client would take its success for a saved file.

**Cost.** The bytes are sent twice. Older clients cannot replace a lost file.

**Constructed differences.** Adding the eighth power of the CRC's polynomial to the lowest bits of 65 bytes keeps the checksum of every cell, parity included. The cells that survive are therefore compared byte for byte too.

**Remaining.** Such a difference passes if no surviving cell shows it. No fix is possible for stored files: their records hold only linear checksums, and the bytes are gone. A cryptographic digest in new records would cost a second pass over all ingest, against a key that may already write the path and constructs the collision on purpose. A file whose bytes never reached this site has no cell checksums, and is still judged by its size and CRC. `ConstructedCollisionTest.LostFileWithoutCellsAcceptsOtherBytes` is the expected failure.

**Tests.** `tests/regressions/test_lost_file_accepts_other_bytes_of_equal_crc.py`; `tests/simulation/blocked_event_test.cpp`.
