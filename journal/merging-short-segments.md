# Merging short segments

**Problem.** A segment is sealed after 5 idle seconds, and each of its chunks takes a whole allocation unit of a disk: 4 MiB, or 56 MiB for a segment at 10+4. Compaction considered only dead bytes, so [occasional small files](bug-small-files-fill-capacity.md) kept that space for good.

| Option | Result |
|---|---|
| A longer idle timeout | Not built. It moves the threshold, and keeps flash units open |
| Count the padding as dead bytes | Not built. A dataset's only short segment would be rewritten for ever |
| Several chunks in one unit | Not built. It needs a new device format, and each chunk still takes 0.75 kB of memory |
| A stored index of short segments | Not built. Existing segments would need a backfill, and the index a format |
| Merge whenever a dataset has two | Not built. It doubles the chunk creations and drains of every site, also where the space does not matter |
| **An index in the leader's memory, and merges beyond a limit** | Chosen |

## As built

A sealed segment is *short* if its chunks are shorter than 1/64 of `chunk_size`, within 8 KiB and 4 MiB. A leader reads the segment table once, in turns with other scans, and then follows the commands' effects. The index takes about 250 bytes for each dataset with a short segment, by calculation.

| A dataset is merged | Which segments |
|---|---|
| While its shard's short segments, beyond one for each dataset, take over 0.5% of the shard's part of the capacity; or if it has 32 | The shortest ones, up to the last that has at most 16 rows and 64 KiB a chunk, or is no longer than the shorter ones together |
| After an hour without a new short segment | All |

A merge ends once it has filled a unit. Beyond the first 16 rows, each rewrite of a row doubles its segment, so an active dataset has logarithmically many short segments, and a row is rewritten logarithmically often.

A server runs 16 merges at once, in batches of 1 MiB, with the steps of [compaction](compaction.md#compaction-as-built). It does not pause at half of flash, because the short segments themselves can keep flash there. A segment that outlives its merge, for example because it is unreadable, is left out for 30 s, and then for twice as long each time. Otherwise the dataset's other segment would be rewritten in every round.

## Numbers

2,000 datasets that each got a file of 2 kB every 8 s, at 4+3 with 255 GB, in one run on a machine with a load average above 100:

| | Capacity used | Refused writes |
|---|---|---|
| Before | 93 to 99% after 14,400 files | Yes |
| After | 13% after 18,000 files, in 2,000 segments | None |

**Not solved.** A dataset takes at least one unit on k+m disks, and neither quotas nor admission count that padding. A site fills if it has more than about its raw capacity / 56 MiB datasets.
