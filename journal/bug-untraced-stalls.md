# Stalls that are not traced

**Found by:** the project's own measurements. None lost data or gave a wrong answer.

| Symptom | Suspected cause | Left to try |
|---|---|---|
| A crash just after a heavy fill left 22 shards [without an answer for 15 s](large-namespace.md) | Followers had a long log to apply before a takeover | Measure their lag, and pace the leader by it |
| A split site [stalls for about 2 s](racks-on-separate-hosts.md), and for 3 to 4 s after it heals | Seeding of about 200 replicas; before Linux 6.15, also TCP's backoff | Limit concurrent seeding; reconnect instead of waiting for a retransmission |
| 1,000 followers of one dataset made [closes take 7 s](one-dataset.md#followers); 1,024 readers of small files [timed out once](earlier-measurements.md) | The benchmark's writer shares a process with its followers; unknown for the readers | Repeat it with separate processes |
| A server with saturated devices is [never marked slow](racks-on-separate-hosts.md), and North's servers are marked without a fault | The fastest operation of a saturated device is still fast; unknown for North | Judge a device by the time that operations spend in its queue |

`EtcdSupervisor.RestartedMembersRejoinUnderNewIds` also failed once under load, for an unknown reason.

**Not fixed,** and not reproduced: the only machine at hand had a load average of 60 to 100 on 32 cores, which causes stalls of this length by itself.

**Tests:** none.
