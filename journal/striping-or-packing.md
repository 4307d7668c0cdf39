# Striping or packing

## Problem

A striped 2 MB file is ten cells of 200 kB, so a cold read costs ten seeks. Packing puts each file whole into one cell of
a shared row: one seek, but the row waits for ten files or is padded. Both were built.

## What was built

Commit `cc71bc0` packs in the real client. An extent gains `row_offset`, and the reader, decoding and repair work unchanged.
`RowPacker` collects the pieces (at most 2.5 MiB) of one dataset in one client, by power-of-two size class, and encodes
them when it has ten or after `PALDERA_PACK_WAIT_MS`. Deletion accounting was not adapted.

`tools/compare_packing.py` in that commit runs `bench beamtime` for 3 s on 16 servers and 64 modelled disks (8 ms seeks,
200 MB/s), waits for the drain, and reads with the flash copies ignored. Three runs each, alternating, on an idle 32-core
AMD EPYC virtual machine. Every read was verified. "Stored" is relative to striping's 1.4 bytes for each byte.

| Real file sizes, 2 GB/s offered (890 files/s) | Striping | Packing, 20 ms | Packing, 200 ms |
|---|---|---|---|
| Acknowledged GB/s | 2.00, 2.00, 2.00 | 1.25, 1.15, 1.41 | 1.87, 1.87, 1.86 |
| Close p50, ms | 8, 7, 6 | 290, 413, 115 | 124, 116, 99 |
| Close p99, ms | 174, 104, 118 | 1,820, 2,238, 1,314 | 325, 344, 304 |
| Stored | 1.00 | 3.03, 2.90, 3.17 | 1.40, 1.40, 1.40 |
| Cold reads in random order, 256 readers, GB/s | 0.94, 0.92, 0.85 | 2.41, 3.46, 3.09 | 3.53, 3.49, 4.11 |
| The same with a server down | 0.89, 0.87, 0.85 | 1.39, 2.38, 2.28 | 2.02, 2.00, 2.48 |
| Cold `get -r` of one beamline, GB/s | 0.27, 0.27, 0.23 | 0.66, 0.71, 0.89 | 1.39, 0.99, 1.23 |

That is 1/22 of the campus's file rate, which is unfair to packing. So the second table has the campus's 20,000 files/s,
with sizes divided by 100:

| 450 MB/s | Striping | Packing, 20 ms |
|---|---|---|
| Close p50, ms | 14, 17, 10 | 10, 10, 9 |
| Close p99, ms | 130, 179, 94 | 106, 135, 118 |
| Stored | 1.00 | 1.78, 1.78, 1.78 |

The 1.78 overstates packing's cost. A tenth of the bytes are in large files, which fill rows by themselves at their real size,
but are single pieces of a rare size class when scaled. Without them the ratio would be about 1.1; that is an estimate.

## Choice

Striping. Packing reads cold files at random four times as fast, and at the campus's full file rate it costs no latency and
perhaps a tenth in padding. But its cost depends on the traffic. At 1/22 of that rate it stored 1.4 to 3 times the bytes and
closed files over ten times later, and a slow scan, or `put` of single files, stores ten times its bytes. A beamline that
writes from several hosts divides its rate further. Padding takes flash, drain and capacity alike, and drain is what caps the
main job at 28 GB/s. Striping costs the same for all traffic.

With a 20 ms wait the machine could not encode and store the padding, which is why that column misses the offered rate.

## What it changed

The guess was that `get -r` would be fine with striping, since its files are adjacent in each chunk. It was the worst
figure: only replication had read-ahead. Servers now read ahead for clients that move through a chunk in small steps. With
the same script at 700 MB/s on a loaded machine (commit `8746c1f`), a cold `get -r` went from 0.31 and 0.28 GB/s to 0.96 and
0.81, near packing's rate. Random reads were 0.64 and 0.87 before, and 0.83 and 0.79 after.

Cold random reads remain striping's cost: 64 disks serve about 410 files/s, so the campus's 960 would serve about 6,000.
Packing only when ten files happen to be waiting would pad almost nothing, but speed up only some files. It was not built.
