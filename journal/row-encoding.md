# Encoding and checksumming a row in one pass

## Problem

A writer computes 14 cell checksums, a row checksum, a checksum per append, a file checksum and 4 parity cells. Done
separately, that is five passes over memory.

## Choice

Only cells are checksummed. Row, append and file checksums come from `combine_checksums`, except for the last partial
cell of a row and for batches of tiny cells, which are concatenated anyway. The cells are processed in pieces of 16 KiB:
checksums of the data pieces, then encoding, then checksums of the parity pieces.

## Measurements

`ninja row_layout_benchmark`; microseconds for one 2 MiB row at 10+4, ISA-L 2.30, one core of an AMD EPYC with AVX-512.
Three alternating runs each, on a machine that was compiling at the time, hence the spread.

| Order | Piece | Row in cache | Row in DRAM |
|---|---|---|---|
| Encode, then checksums | whole cell | 207, 259, 267 | 359, 411, 469 |
| Encode, then checksums | 16 KiB | 212, 229, 254 | 363, 440, 540 |
| Encode, then checksums | 4 KiB | 187, 267, 297 | 336, 393, 523 |
| Checksums, then encode | **16 KiB** | 174, 179, 245 | 255, 266, 308 |
| Checksums, then encode | 4 KiB | 174, 255, 261 | 310, 405, 424 |
| Checksums, then encode | 2 KiB | 192, 227, 270 | 277, 293, 459 |

One checksum pass alone takes 59 µs in cache and 98 µs from DRAM. A 2 KiB row takes 1.9 µs.

## Wrong guess

Small pieces were expected to be the gain. By themselves they gained nothing measurable. The gain, about 40% from DRAM,
came from the order. The likely cause, not confirmed with counters: the checksum loads one stream at a time at 20 GB/s,
while the encoder stalls on ten at once.

## Not tried

ISA-L 2.30 has no GFNI kernel. Encoding is now about 0.13 CPU s/GB, against about 0.5 s/GB for one loopback TCP hop.
