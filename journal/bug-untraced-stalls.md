# Stalls in earlier measurements

**Found by:** the project's own measurements. None lost data or gave a wrong answer. The guarantees bound no stall; [the targets](figures-before-0.7.0.md#stalls) are 1 s, and 2 s for a split.

Each was tried again with the servers on two reserved cores of a busy virtual machine. That needed smaller sites, so a stall that did not recur may remain at its original size. No server code was changed for them.

| Earlier symptom | Attempt | Result |
|---|---|---|
| A split site of 40 servers [stalls for about 2 s](racks-on-separate-hosts.md), and once for 4 s after it healed | `measure_stalls.py --case split` with 12 servers at 2+3 and 3 MB/s | 0.93, 0.98 and 0.93 s |
| | `SplitSiteTest`, which simulates 40 servers | 1.2 and 1.9 s, and under 0.1 s after it heals |
| A crash just after a fill with 1.3 million segments left 22 shards [without an answer for 15 s](large-namespace.md) | 8 servers at 4+3 take small files for 25 s, and the manager is killed: 245,000 files in 64 datasets, 17,500 in 2,000, and 10,900 with a dataset each | 48 `ls` commands for different datasets had all ended after 3.0, 2.4 and 2.7 s |
| 1,000 followers of one dataset made [closes take 7 s](one-dataset.md#followers) | `bench followers` on other cores, and 6 servers at 2+3 | Close p99 of 21 to 29 ms up to 500 files/s, 69 ms at 2,000, and 469 and 122 ms at 5,000 |
| `make demo` stalls for 13 to 36 s on two cores | The same, once | 1.6 s |
| The S3 beamtime test stalls for about 20 s on two cores | The same, [with a corrected client](bug-bench-probe-abandons-busy-gateways.md) | 16, 11, 12 and 24 s |

In the last case, 32 servers and 14 etcd members leave the two cores no idle time in the 10 s after the faults. The primary's gateways, which have a lower priority, get 3 to 6% of the CPU time.

On cores with a load average of 80 to 100, the split of 2 x 32 servers stalled for 27, 24 and 21 s, and with 1,000 followers on 16 servers the close p99 was 4.5, 4.5 and 11 s. No write failed.

Not tried again: 1,024 readers of small files [timed out once](earlier-measurements.md), North's servers were [marked slow without a fault](racks-on-separate-hosts.md), and `EtcdSupervisor.RestartedMembersRejoinUnderNewIds` failed once under load. [Saturated devices](bug-saturated-device-is-not-marked-slow.md) have their own entry.

**Tests:** `SplitSiteTest` and `RackSplitTest` hold a split to its target. The others have none, because their figures follow the load of the machine.
