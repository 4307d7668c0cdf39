# Compaction and repair at a full site

## Problem

A site of 16 servers at 10+4 was filled to refusal and lost one server and two disks. After half of its files were
purged, 642 MB stayed dead and the tier at 100%. 17 segments stayed degraded, with 0 running and 0 blocked repairs.

- Compaction bypassed admission control, but placement and the chunk stores treated it as ingest. Repair had filled the
  disks past the ingest limit, as it should, so no server accepted a chunk.
- The manager called a disk usable if one chunk size was free. The server also counts page checksums and the chunks that
  wait on flash, and refused. A retry avoids only the last destination, so it could alternate between two full ones.

## Options for compaction

Only the last was built.

| Option | Why not |
|---|---|
| Let it use the repair reserve | After the tolerated losses that reserve is gone |
| A third reserve on the disks | It costs capacity for ever, and a server that has lost a disk is over any limit |
| Let its chunks wait on flash | Chosen. Flash is idle at a site that refuses ingest, and each compacted segment frees more than its copy needs |

Relocation creates its chunks with the existing `is_repair` flag on flash, so the wire format is unchanged. The pause at
half-full flash had to end at a full tier: flash that cannot drain would never have fallen below it.

## Repair

Each server reports the disks that would refuse a chunk, by its own rule. A segment whose last attempt was refused as
full also counts as blocked, so the status stays true if the two rules ever differ again.

`tests/cluster/test_full_capacity_after_losses.py` covers both.
