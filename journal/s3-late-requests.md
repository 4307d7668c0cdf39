# S3 requests that arrive late, without their disconnection

[The guard against late mutations](bug-late-mutations.md) asks whether the client is still connected. A proxy can hold a request and keep its own connection open, and after a partition the request can arrive a round trip before the FIN. Requests that were signed, held for 3 s and then sent deleted or replaced four of four newer files.

| Option | Verdict, by analysis unless it was chosen |
|---|---|
| Destroy only what is older than the request's arrival | Misses every delay before the gateway |
| After the lookup, send the first bytes of the status line and wait for their TCP acknowledgement | Needs no clock, but a proxy acknowledges them, and load balancers are the documented set-up |
| Store the signature's time with each object, and compare two times of one client | Adds an attribute to every file, and does not cover two clients or other interfaces |
| Compare the entry's times with `X-Amz-Date` | Covers every delay. Alone, a client whose clock lags by 5 minutes, which S3 permits, could not replace a file younger than that |
| The same, with the lag that the connection's earlier requests show (chosen) | That client gets one 503, and its repetition on the same connection succeeds. A client that has abandoned its request does not repeat it there |

The lag is the least age at arrival of the connection's earlier requests. At first any earlier request counted, and an independent test showed that abandoned requests which a proxy delivers on one connection then vouch for each other. Now the lag counts once the age has stayed the same, within 1.5 s, for 3 s, and a refusal waits until 3 s after its request's arrival so that one repetition suffices. Keeping it for each key and host was rejected: requests that a proxy releases together would vouch for each other, and a load balancer sends the repetition to another gateway. The tolerance is 2 s: one for the resolution of the time, and one for the clocks. An entry's time counts as at most the present, so a prompt request is never refused after a server's clock has stepped back.

**Slow bodies.** At first the time of the signature stood for the whole upload, on the guess that a repetition would succeed. An independent test showed that a PUT of over 2 s then never succeeds while another client keeps replacing the file. The intervals between the body's pieces now move that time forward. Counting longer pauses than 2 s too was rejected: a body that a partition holds back looks the same.

**Cost.** No request, lookup or stored byte. A single PUT of a staged file that pauses, is throttled or sends less than a cell in 2 s fails if another writer replaces the file meanwhile. Behind a proxy that shares its connections between clients, or opens one for each request, one whose clock lags by over 2 s cannot delete or replace a file that is younger than the lag.

**Remaining.** The check misses a request whose client's clock is ahead by more than the delay, one with a presigned URL that is delayed before the gateway, a change within the tolerance, and requests that a proxy delays equally for 3 s or more. Nothing in these requests tells them from prompt ones. A late PUT can bind a name that was deleted since: a staged name leaves no record of its deletion, and the time of its directory changes with every other file.
