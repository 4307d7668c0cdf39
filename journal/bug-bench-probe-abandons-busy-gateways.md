# The benchmark's probe abandoned busy gateways

**Found by** the project's S3 beamtime test on two cores; an independent test of the system under load, by a model that wrote none of the code traced it.

**How it showed.** About 700 errors and no violation, where 0.1.0 had none.

**Cause.** The benchmark's S3 client probes a gateway whose answer is overdue, with a fixed timeout of half the failure timeout. On two cores every gateway missed it, and the abandoned requests were repeated at the next one, which added load.

**Fix.** The timeout doubles with each expiry, and halves towards its first value after a fast answer.

**Cost.** After several silent gateways, the benchmark leaves the next one later. The stalls of about 20 s on two cores have another cause, which is not traced.

**Tests.** `test_beamtime_through_s3_survives_failures_and_a_wan_cut` under `taskset -c 0,1`, which needs an idle machine and has not been run with this fix.
