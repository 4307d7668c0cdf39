# Random overwrites in a large open file

## Problem

1,750 overwrites of 4 KiB (7 MB) at random offsets of an open 300 MiB file on the mount stored 4.0 GB, and one `pwrite`
blocked for 7.5 s and 15.9 s in two runs. There were two causes.

- Each overwrite of a row that had left memory read the row back and stored all 2.5 MiB again.
- The mount queued writes by their bytes, so thousands of these returned at once. The first write that found the queue
  full waited for all of them.

## Options

| Option | Space | Verdict |
|---|---|---|
| Keep patches in memory, and apply them at the close | Each touched row once | Rejected: the mount's bytes would no longer reach the draft within a second |
| Extents that overlay others, or refer to a part of a stored row | The written bytes only | Not built. It changes the stored format and every reader of extents, and a 0.1.0 client would return the covered bytes with valid checksums |
| Small extents from the start | Small | Rejected: 32 times the metadata for every file |
| Store a touched row once more as 32 extents, then replace single ones | Each touched row once, and 80 KiB for each overwrite | Chosen. Extents need not lie on the row grid, so the servers are unchanged |

Tiles are used only for small writes to a file that exceeds the memory for dirty rows, once four sparsely overwritten
rows are in memory. A header, a second sequential pass and a small file therefore behave as before. A row that gets four
of the last 16 tile writes is loaded instead. With four of the last 32, chance alone loaded enough rows of a 40-row
file to send 187 MB instead of less than 157 MB in the simulation test.

The row's checksum follows from the linearity of the CRC, so a tile write reads no other tile.

## Results

16 local servers with 10+4, at a load average of 55 to 100; one run each. The bytes are what the mount sent, less the
file and parity.

| Version | File | Stored again | Longest `pwrite` | `close` |
|---|---|---|---|---|
| Before | 300 MiB | 4,000 MB | 7.5 s | 0.2 s |
| Tiles | 300 MiB | 510 MB | None waited | 5.9 s |
| Tiles, and a write after a seek counts as 256 KiB in the mount's queue | 300 MiB | 500 MB | 0.6 s | 0.2 s |
| The same | 1,000 MiB | 1,190 MB | 1.1 s | 0.1 s |
| 128 tiles of 20 KiB instead of 32 | 300 MiB | 405 MB | 0.3 s | |
| The same, and the rows that the first overwrites loaded are stored at the first tile write | 300 MiB | 377 MB | 0.3 s | |

The last two rows are from `tools/measure_mount.py overwrites`, which takes the bytes from the servers' status. The four
loaded rows had cost about 16 MB each, because every save split a large fragment and stored it again. A code of more than
64 chunks keeps 32 tiles, so that a row's extents fit in one mutation. The price is 128 extents for each touched row: the
fully tiled file is read at 0.3 GB/s.

377 MB are less than a tenth of the space at 300 MiB. 315 MB of them are the first overwrite of each row, which stores all
of it, so the share grows with the file. Only overlay extents would remove that. The rate is 100 to 200 overwrites a second
at this load: each waits for a layout page and a read.
