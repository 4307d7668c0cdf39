# A server with saturated flash is not marked slow (open)

**Found by:** the project's measurements [on separate hosts](racks-on-separate-hosts.md#one-sick-server), with devices limited to 200 operations a second.

**Symptom:** closes of the whole site take 0.3 to 0.9 s at the 99th percentile, and `paldera status` names no server. No write fails.

**Cause:** a device is slow only if even its fastest transfer, or each of a long streak, takes 25 ms. A throttled device completes some transfers at once. The queue also vanishes when writers avoid the server, so a mark removes its own evidence.

**Failed attempt:** judging a sample of 16 transfers or more by its mean latency. Simulated on 16 servers with a healthy p99 of 2 ms, for 20 s from 12 s after the fault:

| Both flash devices of one server start | Time marked; p99, ms | The same with the mean |
|---|---|---|
| 1 operation in 5 ms | 0%; 292 | 50%; 166 |
| 20 in 100 ms | 0%; 366 | 70%; 231 |
| 10 in 100 ms | 0%; 731 | 100%; 2 |
| 1 in 20 ms | 55%; 634 | 100%; 2 |

At the reported rate, the mark then comes and goes, which moves the server's shards each time and leaves the p99 high. The change was left out.

**Left to try:** the mean together with a hold time that grows with each new mark. That delays the documented return after 5 s.

**Test:** `SickServerTest.ServerWithSaturatedFlashIsNotMarkedSlow`, which expects the failure.
