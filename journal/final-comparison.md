# The final comparison with version 0.1.0

Every run behind [the published figures](figures-before-0.7.0.md#against-version-010), in order. Version 0.1.0 is `e20fbfe`; it and the new build alternated three times on a virtual machine
with 32 cores that ran nothing else. Both were driven by the new tools. Other tenants of its host still took cores.

## First series

The new build is `39ab9e7`. The virtual cores waited for the host's for 15, 5 and 18 s in the old build's runs, and for 53, 28 and 19 s in the new one's, which were half as long again.

| Work | 0.1.0 | New |
|---|---|---|
| One server on 8 cores: GB/s of cells; CPU s/GB | One attempt did not end in 55 s | 2.51, 2.65, 2.47; 2.62, 2.54, 2.68 |
| On 4 cores | | 1.68, 1.68, 1.56; 2.21, 2.13, 2.37 |
| 1 I/O loop; 4, GB/s | | 0.71, 0.71, 0.75; 2.03, 2.00, 2.10 |
| Idle rebuild, s | 1.98, 1.72, 2.48 | 1.95, 2.13, 1.91 |
| Rebuild under ingest, s | 5.94, 5.48, 5.57 | 6.16, 5.34, 5.31 |
| Close p99 before it; during it, ms | 71, 75, 88; 269, 203, 248 | 80, 81, 80; 197, 277, 179 |
| One mount; four, GB/s | 3.38, 3.24, 3.08; 4.46, 4.60, 4.01 | 3.56, 3.57, 3.48; 4.28, 4.44, 4.53 |
| A stream through the mount: write; read, GB/s | 1.40, 1.45, 1.26; 1.36, 1.43, 1.22 | 1.69, 1.53, 1.41; **0.85, 0.96, 0.87** |
| The mount's CPU s/GB of that read | 0.71, 0.67, 0.77 | 1.49, 1.31, 1.39 |
| h5py, GB/s | 1.11, 1.11, 1.04 | 1.81, 1.94, 1.86 |
| `tar x`; reading its files, s | 16.5, 15.1, 16.9; 7.7, 8.4, 8.4 | 14.4, 13.8, 13.9; 8.4, 9.4, 8.7 |
| A close alone, ms | 1.90, 2.14, 2.01 | 1.32, 1.61, 1.70 |
| With 8,000 descriptors on the mount; elsewhere | 33.5, 41.5, 41.1; 32.1, 33.4, 33.4 | 1.66, 1.84, 1.47; 29.7, 36.6, 31.8 |
| Overwrites: stored MB; longest write, s | 3,919, 3,972, 3,924; 4.96, 5.07, 4.58 | 365, 365, 366; 0.21, 0.24, 0.22 |
| Their total time; reading the file, s | 5.1, 5.2, 4.7; 0.37, 0.46, 0.37 | 4.9, 5.2, 5.2; 0.44, 0.45, 0.44 |
| One dataset: closes; reads, 1,000/s | 39.7, 37.6, 47.9; 17.9, 18.3, 19.5 | 54.3, 47.6, 58.9; **16.5, 14.9, 16.4** |
| p99 at 20,000 files/s, ms; reading those files, 1,000/s | 51, 45, 33; 23.0, 19.6, 21.9 | 54, 35, 58; 21.3, 17.1, 20.7 |
| Its replication, 1,000 files/s | 11.7, 12.9, 12.3 | 40.9, 37.6, 39.9 |
| 2 MiB files in 1 dataset; in 14, GB/s, not read back | 4.51, 4.92, 4.87; 6.40, 7.46, 6.64 | 7.24, 5.65, 6.26; 8.02, 6.80, 6.88 |
| Close p99 alone; with 1,000 followers, ms | 57, 63, 39; 18, 17, 20 | Not run |

The mount's read was slower in this build. `9a02681` cached large reads again, and the second series has the result.

## Second series

The new build is `4d49ab8`. The virtual cores waited for 6, 14 and 18 s in the old build's runs, and for 15, **81** and 5 s in the new one's. Rates are in GB/s unless a row names a unit.

| Work | 0.1.0 | New |
|---|---|---|
| 2 MiB files from 56 writers, while flash has room | 7.04, 6.76, 6.79 | 7.65, 5.76, 7.74 |
| Reading them | 4.93, 8.11, 8.18 | 8.99, 7.34, 8.46 |
| Again, with a server down | 8.23, 8.17, 7.84 | 9.08, 7.97, 9.02 |
| Sustained, with 128 MiB flash devices | 4.57, 4.54, 4.49 | 4.82, 3.86, 4.88 |
| Sustained on five servers at 2+3 | 1.99, 1.96, 2.05 | 2.59, 2.20, 2.48 |
| Its CPU s/GB | 7.1, 7.3, 6.9 | 9.7, 9.9, 10.3 |
| Beamtime mix with readers | 3.96, 3.86, 4.03 | 4.68, 4.43, 4.74 |
| S3 PUT | 4.84, 4.87, 5.06 | 5.16, 5.03, 5.26 |
| S3 GET | 6.26, 6.51, 6.48 | 6.71, 6.50, 6.44 |
| Replication without a WAN limit | 1.70, 1.60, 1.77 | 1.73, 1.64, 1.77 |
| Files of 2 KiB in 14 datasets, 1,000/s | 108, 97, 96 | 119, 124, 133 |
| Reading them, 1,000/s | 30.1, 31.6, 27.2 | 29.3, 31.6, 32.2 |
| An idle site, cores | 0.49, 0.47, 0.44 | 0.47, 0.46, 0.37 |
| One writer that generates four files of 2 GB | 1.63, 1.49, 1.62 | 5.06, 4.55, 4.81 |
| Reading and comparing them | 3.05, 3.15, 3.09 | 5.39, 5.33, 5.63 |
| One file of 6 GB through the library |  | 6.70, 7.17, 7.01 |
| Reading it at once |  | 6.05, 6.33, 6.13 |
| `put` |  | 5.84, 6.13, 5.86 |
| `get` |  | 5.43, 5.50, 5.25 |
| One file through the C example |  | 4.32, 4.57, 4.50 |
| Reading it |  | 4.56, 4.55, 4.49 |
| Through the mount: one file of 2 GB, GB/s | 1.34, 1.36, 1.45 | 1.90, 1.89, 1.89 |
| Reading it, GB/s | 1.36, 1.39, 1.39 | 1.39, 1.43, 1.41 |
| Close p99 of paced ingest, ms | 69, 67, 62 | 44, 55, 54 |
| The C++ library beside the C example: write; read | | 6.20, 6.36, 5.94; 6.06, 7.61, 6.47 |
| CPU s/GB while flash has room; sustained | 3.40, 3.54, 3.44; 5.63, 5.67, 5.51 | 3.07, 3.50, 3.05; 5.30, 5.66, 5.23 |
| Reading the sustained load; that of five servers | 7.83, 7.87, 7.95; 3.96, 3.62, 3.92 | 8.40, 7.05, 8.06; 8.12, 7.68, 8.16 |
| The mount's CPU s/GB of one file: write; read | 0.99, 0.99, 0.93; 0.71, 0.74, 0.69 | 1.20, 1.22, 1.06; 0.75, 0.76, 0.71 |
| Close p99 alone; with 1,000 followers, ms | In the first series | 40, 45, 42; 13, 15, 13 |
| MinIO: writes; reads; p99 in ms | 3.67, 3.67, 3.82; 8.64, 8.53, 9.00; 137, 138, 135 | |
| The bare pipeline | 9.05, 8.21, 9.08 | |

- `bench file` reads its file as soon as it is written, while the servers drain it. With `--drain-rate 1MB/s` as a control, the read ran at 10.1, 9.5 and 10.0 GB/s instead of 6.1.
  An earlier build had read 8.2 once. [Pacing](drain-pacing.md) probably leaves more of the drain for after the write, which was not tested. The control's write ran at only 1.2 GB/s, presumably throttled.
- `bench followers` runs its round without followers first, on a new site with a new client. That round is the slower one in both builds, so the ratio says nothing.
