# One health assessment, and figures that tell the truth

## Problem

Tried as a night-shift operator would, the status page failed five of seven tasks. It was green with a cut WAN, with fewer than k+m servers, and 330 s after its server had been paused. A stall of 24 s left no trace. One file written at 2 MB/s showed 0 B/s and then 19.7 MB/s. A steady load at 15% of drain showed a permanent "Throttling in". The command line, the page and the alert rules each had their own list of what is wrong, and the three lists differed.

## Decisions

**One table of conditions** (`status/health.cpp`). Each has a name, a severity and a function of the status. The alert rules only add a delay to `paldera_health_condition`, and a test compares their names and severities with the served ones. Computing the findings in the manager was rejected: a finding names beamlines, datasets and paths, and would need its own redaction. Computed from the redacted status, it cannot name more than the viewer may see.

**Writers report stalls.** A server cannot see a stall: a writer that waits for a dead leader or a silent chunk server sends nothing that differs from an idle one. Admission's delays, the only server-side signal, miss every fault. So each client counts the files that have rows or a commit outstanding, by beamline, and notes each durable step. It reports every 2 s while it has open files, and once at its end, beside the release of its segments. The receiving server adds the report to its next heartbeat, so the client never waits for the manager.

**Every server keeps the history.** The worst stalls coincide with the loss of the manager, which would erase a history in its memory. Sampling on every server would multiply the status requests, each of which asks every shard. Instead the manager makes one sample in 10 s and sends new samples with its heartbeat responses. An hour is about 15 kB. The interval in progress is lost with its manager.

**Rates from burst to burst.** Ingest was the published bytes, which jump at a close. Admitted bytes arrive once for each row, seconds apart for a slow file, so an exponential average oscillates with them. The meter divides the bytes after a burst by the time since that burst, which is exact for any period up to 30 s. Over a window of two rows, a real `put` still showed 1.3 to 2.8 MB/s, because it sends rows at irregular times; the window now spans eight.

**Forecasts from minima.** The old forecast subtracted two noisy rates. Drain works in batches, so ingest exceeded it most of the time even at 15% load. The new one leaves out open chunks and requires that the level's minima in the three thirds of the last minute each rise by 5% of the bytes ingested between them. On a real cluster at 15% of drain, a slow rise of the nearly empty flash tier still passed that test now and then, probably from the growing shard logs, so flash has no forecast below 10%. A regression line was not used: over a sawtooth its slope has either sign.

**A script instead of a reload.** With `<meta refresh>`, a paused server leaves the old page unmarked, a dead one leaves the browser's error page for good, and the token form would be erased while it is typed in. A CSS animation could have shown the banner, but solves neither of the other two. The script is 30 lines, and the content security policy allows only that file.
