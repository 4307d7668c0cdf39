# A close after a rollback was acknowledged for a file with missing or stale rows

Found by an independent test of the two sites, by a model that wrote none of the code. A file was open while the primary was copied, was written further, and was closed after the rollback. The close succeeded. The file was unreadable and held back its dataset, or it returned an older header.

**Cause.** A commit sends only the new rows, and accepted the draft in any state.

**Fix.** The leader returns the draft's change count, and the next commit names it. A draft with fewer changes fails the commit with `kExpired`, and is recovered as it was. The leader checks this, so it needs no new format. Comparing the file's checksum at the close was rejected: it scans every extent, and lets `fsync` succeed in between. `record-lost` now also accepts a file whose layout contradicts its checksum.

**Cost.** Two more reads of the draft for each commit to it. Older clients send no count.

**Tests.** `FileWhoseDraftWasRolledBackCannotBeClosed` in `tests/simulation/blocked_event_test.cpp`, and the reproductions with a mount and with the C library.
