# The benchmark's probe abandoned busy gateways

**Found by** the project's S3 beamtime test on two cores; an independent test of the system under load, by a model that wrote none of the code traced it.

**How it showed.** About 700 errors and no violation, where 0.1.0 had none.

**Cause.** The benchmark's S3 client probes a gateway whose answer is overdue, and repeats all of its requests at the next gateway if the probe expires. Each waiting request began a TLS handshake of its own, so hundreds arrived there together, and the next probe waited behind them. A profile had 31% of the CPU time in libcrypto.

**Insufficient fix.** The probe's timeout doubles with each expiry, and halves towards its first value after a fast answer.

**Fix.** A client also runs at most four handshakes with one gateway, and the waiting requests take the connections that become free. An expired probe abandons a gateway only if it has sent no response and completed no TLS handshake meanwhile. The two changes were not measured apart.

All runs had two reserved cores of a busy virtual machine. Steal time decides much: the earlier client passed at up to 5%, and no run with the fix had the 17% or more at which the earlier one failed.

| Client | Run | Steal time | Errors | Longest stall, s |
|---|---|---|---|---|
| Only the doubling | The test | Not sampled; 21%; 4% | 918; 203; 0 | |
| | Its load and faults, in a script | 17% in one sample; 3% | 592; 0 | 89; 30 |
| | The same with devices in memory | 7 to 50%; 5% in one sample | 415; 0 | 94; 35 |
| The fix | The test, six times | 0 to 8% | 0 | |
| | The script | 0%; 0%; 12% | 0; 0; 0 | 16; 11; 24 |
| | With devices in memory | Under 3% | 0 | 12 |

**Cost.** After several silent gateways, the benchmark leaves the next one later. A client of a distant gateway opens many connections more slowly. [The remaining stall](bug-untraced-stalls.md) comes with exhausted cores.

**Tests.** `GatewayConnectionTest`, and `test_beamtime_through_s3_survives_failures_and_a_wan_cut` under `taskset -c 0,1`.
