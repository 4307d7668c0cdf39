# Bad sectors

## Problem

A FUSE mock that returns `EIO` for one sector showed two faults. One unreadable sector in a superblock copy, a header copy or the journal failed the whole device at every attachment: six such sectors failed six disks of six. Recovery reads 32 blocks at once, so even the unwritten tail of the journal counted. A device with an unwritable sector passed every check, because checks only read, so it was attached again 2 s after each failure and `status` showed no failed device.

## Unreadable sectors

| Option | Verdict |
|---|---|
| Treat a failed read as zeros | Rejected. A loose cable during recovery would look like an empty journal, and the next snapshot would make that permanent |
| Read block by block; a block is unreadable if it fails twice and one end of the device answers after each failure | Chosen. A healthy device pays nothing, because the whole range is tried first |

A window with an unreadable block never ends the journal. If both copies of a header are unreadable, the newer region is unknown. The device then fails untouched, since the older region would be a silent rollback.

Unreadable blocks are overwritten only after a new snapshot is durable in the other region, so the rule that no block of the current region is rewritten still holds.

Two more paths turned one sector into a failed device, and were found by reading the code. The rollback check reads a recently written block, and failed the device if that read did. The operation timeout of 10 s is shorter than a drive may retry a sector, and scrub would have met the same sector after every attachment. A read now gets 120 s while other transfers complete. A drive that blocks its whole queue for over 10 s still fails, which is why the manual asks for a bounded recovery time.

## Unwritable sectors

| Option | Verdict |
|---|---|
| A persistent list of bad units | Rejected. It changes the format and cannot cover the superblock or the journal. A drive that refuses a write has run out of spare sectors |
| Exponential backoff | Rejected. An idle server would still attach the device and report it healthy |
| Repeat the failed write before the next attachment | Chosen. A device behind a repaired cable returns at once, and a broken one never does |

The repeated write stores what the blocks hold, because a device that was restored from a copy may have data there. It cannot reproduce an intermittent fault or a failed sync, so the third failure in a row is final. The history is in memory: after a restart the device is attached once more, and fails at its next write to that sector.

## Simulation

Random seeds catch a device that stays failed, but not one that loses a few chunks or flaps, because repair hides both. The mutations of those safeguards name scripted tests on simulated devices.
