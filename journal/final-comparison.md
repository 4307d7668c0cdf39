# The final comparison with version 0.1.0

Every run behind [the published figures](../docs/performance.md), in order. Version 0.1.0 is `e20fbfe`; it and the new build alternated three times on a virtual machine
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
