# Independent check of the promises

The store, its simulator and the history checker of `bench beamtime` were written from one design, so they could share a mistake. A model that wrote none of them listed the promises, checked them from outside and read the code that carries them.

## What is promised, and how it is checked

"Recorded" means that clients' requests and replies are compared with the promise after the run.

| Promise | Check |
|---|---|
| 1: a saved file survives two disks and a server | Recorded: no read of an acknowledged name fails within the tolerated failures or ever says "not found". Every acknowledged mutation has an event |
| 2: exact bytes or an error; immutable; applied once | Recorded: SHA-256 of every download, no local file after a failure, other bytes refused, no event twice, no name after its removal |
| 3: remote-safe files survive the primary | Recorded: whatever an interface called remote-safe is read at North, also after the primary was lost with the WAN cut or up |
| 4: North shows a prefix in close order | Recorded: feeds have no gap, agree between sites and respect real time. Each listing equals the state after some event, and never goes back |
| 5: explicit refusal, redirect, no false "not found" | Recorded, with a full backlog and WAN cuts. Full flash or capacity is left to the cluster tests |
| 6: repair while ingest continues | Only in part: no write fails, full protection returns, and no manager logs the start of a repair while a lower margin waits. Rates are not observed |
| What `fsync` on a mount acknowledged survives the writer, the mount and a switch of roles | Recorded: the file, or its copy below `.recovered/`, has every such byte at both sites |
| A staged file is one whole, recent version and never remote-safe. Another mount sees its synced bytes while it grows | Recorded. Not checked: the order of writes that were not synced, the 200 ms, hard links, and the refusal of a second writer |
| A switch loses nothing, reads continue, and the sites never accept writes together | Recorded: the usual load runs through every switch, and two probes write at both sites. That nothing is copied again is left to `test_failback.py` |
| After a rejoin every acknowledged file is at its path or below `/reconciled` | Recorded; a file that North had must keep its path. The report's text is not compared |
| A read of a file that is open on the reader's mount | Recorded: each byte is the written one, or a zero in the writer's hole, and the writes appear in their order |
| Rollback of a site, two full state directories, unreadable sectors, grants, quotas, closed proposals | Recorded; see [the stages](#the-stages) |
| Writes to a rolled-back primary, m or more full state directories, owners and modes, CORS, MD5, S3 links, `cancel-switch` | Only their authors' tests |

## Method

`tools/promise_check` runs one process for each operation; [its stages](#the-stages) are listed below. Each dataset has one writer and no name is bound twice, so the permitted answers follow from a few timestamps for each name, without a search for a linearization. An outage excuses errors at its own site and never a wrong answer. `tests/cluster/test_promise_check.py` breaks each promise on purpose.

| Decision | Why |
|---|---|
| After a switch, the recorder exchanges the sites' names | The history's primary is always the writable site, so every existing rule judges the switch too. A separate, simpler load would have missed finding 3 below |
| A switch excuses failed writes. Until a switch or `admin rejoin` returns, North may also refuse names that are not remote-safe | The manual says that reads continue, so no read may end with an error |
| The C library runs in a pool of long-lived processes | Its calls cannot be interrupted, and its caches should live through the faults |
| On separate hosts, a preloaded library makes the request for `O_DIRECT` fail | The emulated power loss keeps direct writes. This way the released program uses the page cache, so the devices' syncs are tested too |

### The stages

`--interfaces command_line s3` leaves out the mount, which needs `/dev/fuse`, and the library, which needs `make c-library`. Options of `cluster up` follow `--`: `--deleted-fraction 0.5 -- --retention=5s` keeps compaction busy. `--io-loops 2` gives the servers [the threads](../docs/architecture.md#threads-and-tasks) that they have on larger hosts. [Testing on your own hosts](../docs/development.md#testing-on-separate-hosts) runs the same load on separate hosts.

| Stage | Does |
|---|---|
| With `--upgrade-from PROGRAM` | That older program creates the cluster and the first data. Each site is then [upgraded](../docs/operations.md#rolling-restart-and-upgrade) under load, with the old mounts still running. No operation may fail, no replica may differ and no chunk may be quarantined. With `--upgrade-faults`, each site first loses two devices and a server while its servers run both programs |
| Load | With a key that is not an admin key, four writers put, repeat, overwrite, copy, rename and delete. At each site two readers get, list, stat and wait. Another deletes one name, creates it with other bytes, often of the same CRC, and reads it at both sites. Each operation takes a random interface. Every dataset has a `follow` command and an S3 feed at each site |
| Trees | A further writer renames files and directories, deletes and restores. North must return whatever an interface calls remote-safe. `get -r`, `verify` and `manifest export` may succeed there only with the whole tree |
| Staging | Every interface replaces [staged files](../docs/staging.md). A read at either site must return one whole, recent version or a refusal, also after the finish and the loss of the primary, and nothing may be remote-safe |
| Staged files and drafts | Staged files are replaced and read at both sites. Open files on further mounts are appended to and synced until they are closed, or their writer or mount is killed. Every synced byte must stay |
| Tolerated faults | Two devices or state directories are truncated, overwritten, corrupted, swapped, emptied, rolled back or get a flipped bit, and a third server is killed or paused. No operation may fail. An S3 request that gets no response moves to the next gateway, but an error status is not retried |
| Outages | A WAN cut; six servers paused or without devices; a crash of one or both sites, with two storage faults before the restart. Operations may fail, but no answer may be wrong |
| With `--hardware`, instead of outages | A server or a device is evacuated, or a server is in maintenance, while others crash or lose devices; a rolling restart; a rotation of the authority and the secret. No operation may fail |
| With `--storage`, as the only faults | Two devices get an unreadable sector, or two state directories become full, and a third server is killed. No operation may fail. It needs root and `faulty_file` |
| After each fault | `status` and `verify` must show full protection within 300 s, and no server may have aborted |
| Errors | Each interface must give its documented error for a missing name, an unreplicated file, an unreachable primary, a full backlog, a write at North, each missing grant, a full quota, a closed proposal, other bytes and a file beyond repair |
| Changes during a cut | The checks of trees, through every interface, after renames, a restore, and the reuse of a name with the same CRC or below a deleted link. A revoked key must be refused wherever `key revoke` says so |
| Contention | Three keys pause 240 transfers at one gateway, which exhausts its memory for reads and writes, and then continue. Those may fail, but must not store or return a part of a file. The transfers of a fourth key must succeed |
| Audit | Every name is read at both sites |
| Site loss | Under load, the WAN is cut, trees change, and the primary is killed and declared lost. North loses two devices and a server, and every name is read there |
| With `--failback` | Instead of the stages from Errors on, the sites switch roles again and again during the faults; reads may not fail for that. Then the primary is killed with the WAN up, and rejoins under load. Every acknowledged file must be at its path or below `/reconciled` |
| With `--rollback`, as the only stage after the load | North, then the primary, returns to a copy that was made under load. Each site must return or refuse every file. After `admin reconcile` both must have it, at its path or one from before a rename |

It knows the order of repairs only from the managers' logs, and does not observe rates or stalls; [repair](../docs/integrity.md#repair) and [the benchmarks](../docs/command-line.md#bench) cover those.

## Current results

Commit 60f8848, through the command line, S3, mounts and the C library. Each run was made once.

| Where | Run | Operations | Faults and switches | Violations |
|---|---|---|---|---|
| Hosts | Faults under load for 248 s | 33,581 | 9 | 0 |
| Hosts | Loss and rejoin | 13,864 | 8 | 0 |
| Hosts | Four switches under faults | 7,632 | 7 | 0 |
| Local | `--upgrade-from` 0.1.0, seed 73 | 33,945 | 8 | 0 |
| Local | `--failback`, seed 6 | 20,645 | 16 | 0 |

`admin fsck` found nothing after the first two. The second shows less than was planned. Its clients took so long to give up that the primary was running again before the promotion, so no closed file had to return. The rejoin's clients then could not start during a planned power loss, and that stage was started again. Closed files returned on separate hosts only at 79d60ba.

These runs led there. The local ones shared their machine, at a load average of 30 to 160.

| Where | Run | Commit | Operations | Faults and switches | Reports |
|---|---|---|---|---|---|
| Local | `--upgrade-from` 0.1.0, North first, seed 71, without the library | 1164760 | 28,919 | 8 | None |
| Local | `--failback`, seed 1 | fa626fc | 7,595 | 9 | 26 of finding 1; 4 mistakes |
| Local | Seed 1 | 8203cc1, finding 1 fixed | 11,725 | 1 | 2 mistakes |
| Local | `--failback`, seed 2 | The same | 20,340 | 24 | 3 mistakes |
| Hosts | Faults under load | 79d60ba | 39,769 | 10 | 1 mistake |
| Hosts | Switches | 79d60ba | 13,688 | 15 | None |
| Hosts | Loss and rejoin | 79d60ba | 16,115 | 5 | Finding 4; 8 mistakes |
| Local | Seed 1 | 3db1b3d | 8,343 | 8 | None |
| Local | `--failback`, seed 3 | 3db1b3d | 24,809 | 22 | 1 of finding 3; finding 2 by reading the record |
| Local | `--failback`, seed 3, shorter | dd7833d, findings 2 and 3 fixed | 12,532 | 7 | None |
| Local | `--upgrade-from` 0.1.0, the primary first, seed 72 | dcc573e | 32,086 | 8 | None |
| Local | `--failback`, seed 5 | dcc573e | 15,571 | 20 | The open one |

The hosts were 2 x 16 virtual machines with one server each, in racks of two, with 10+4, TLS and a failure timeout of 500 ms. The primary's had two cores and two I/O loops, and North's one core. One further host ran all four interfaces. What a fault may excuse was written down beforehand: its duration plus 10 s for the WAN, or plus 30 s for a site.

| Stage | Faults |
|---|---|
| Load, with 40% deleted | At each site, two devices and the power of a rack. Power loss of the primary, of North, and of both with a lost state directory and flash device. A WAN cut with a power loss, a pause, a one-way cut, and a split of the primary in halves |
| Switches | Power loss of each site and a WAN cut. At 79d60ba also a power loss of both, and the pause of a rack |
| Loss and rejoin | The primary loses power with the WAN up, at a round trip of 40 ms, or 100 ms at 79d60ba. North loses two devices and a rack, and is promoted. Each site loses power once more around the rejoin |

### Findings

No run lost an acknowledged byte. Four answers were false; each is fixed and has a regression test.

| | Problem | Fix |
|---|---|---|
| 1 | A fenced site said "not found" for files that the promoted site had acknowledged, until its rejoin began | It refuses every name that it lacks. File ids and events stay absent, which `export-unreplicated` relies on |
| 2 | `wait` still said so, because it does not look the name up. The check had not judged its "not found" | It confirms a miss with a lookup |
| 3 | S3 listed a dataset that was catching up after a rejoin as empty, with status 200. So it did a diverged one, at both sites: a sync with deletion would have emptied its copy | The listing fails if the directory exists at the site and is refused |
| 4 | `admin fsck` exited with 4 after a rejoin had set a staging dataset aside | It skips the record of a discarded history |

One report is open. 0.15 s after a switch, a library client with the former map followed a redirect for a name that neither site had yet, and returned "not replicated" instead of "not found". That is a refusal, which promise 5 permits, but the check expects the exact answer and still reports it.

Other reports were taken for the check's mistakes. Most of these rules were too wide, and have been [replaced](bug-promise-check-accepts-too-much.md):

| Report | Cause | Rule then |
|---|---|---|
| Wrong bytes through the primary's mount | The read overlapped the write on the writer's own mount, where open files are now visible. One digest was reconstructed: the first request preceded the writer's first half, and the second followed it, as on a local disk | Partial bytes only there, during that write, and if the mount marks the file as open |
| A remote-safe file refused at the replica, 4 s after a rejoin | The documented refusal until the replica has the events that vacated names. A promoted site would return the file | Accepted from the rejoin until `wait /` returns |
| Exit status 4 from the former primary during a switch | It had become the replica, and the names were absent | Accepted, except for a file that it had acknowledged |
| "Not found" at the promoted site | The load had finished the dataset before the loss | Not probed |
| `verify /` never succeeded | It counts a staged file that was never closed as an error | Those errors are subtracted |

### Programs written for 0.1.0

All 85 commands and their options still exist. 69 calls on both programs gave the same exit statuses, and the same 709 JSON fields and metrics, except for the backlog at North, as the changelog says. Of 83 tests of 0.1.0 for the command line, S3 objects, the feed and the Python package, one fails: it expects equal ETags for equal bytes, which the changelog also lists. The C++ example is unchanged, builds and runs.

### Changed tests

One replacement was weaker: after `ForecastTest` went, nothing asserted the value of a forecast. `ForecastsDivideFreeUserBytesByNetRate` now does, through the real controller. Another still is: no test closes files in the middle of a mount's listing any more. The former test's steps passed by hand at 60f8848.

The others are as strict. The mutations `value-is-not-verified` and `rejoin-trusts-trimmed-history` fail their changed tests, and the first also fails its former one.

## Earlier rounds

### The first round

| Promise | Check |
|---|---|
| 1; I1, I2, I4 to I7: a saved file survives two disks and a server | Recorded: no read of an acknowledged name fails within the tolerated failures or ever says "not found". Every acknowledged mutation has an event |
| 2; I3, I9, I10: exact bytes or an error; immutable; applied once | Recorded: SHA-256 of every download, no local file after a failure, other bytes refused, no event twice, no name after its removal |
| 3: remote-safe files survive the primary | Recorded: each name that `wait`, `stat` or `ls` called remote-safe is read at North, also after the primary, two devices and a server are gone |
| 4; I13: North shows a prefix in close order | Recorded: feeds have no gap, agree between sites and respect real time. Each listing equals the state after some event, and never goes back |
| 5; I12, I14: explicit refusal, redirect, no false "not found" | Recorded, with a 256 MiB backlog limit and WAN cuts. Full capacity was tried once by script |
| 6; I11: repair while ingest continues | Recorded only in part: no write fails and full protection returns. Repair order, rates and stalls were not observed |
| I8: dataset creation and removal | Read. The [soak run](soak-run.md) removes datasets under faults, and checks only that the command succeeds and the space returns |
| I15: keys and grants | Script: wrong, revoked and restricted keys. Expiry and capabilities were read only |
| Command line: options, JSON fields, exit statuses, limits, `cluster up` | Script of about 100 commands as a user without privileges, with 32 MiB devices, 4+3 on 8 servers and a space in the directory name |
| Bounded memory | A file of 4.4 GB through standard input and output: 71 MiB resident for `put`, 104 MiB for a redirected `get` |
| Bad input gets its cause and changes nothing | The script, and the existing tests for devices and frames. 79 re-encoded or mistyped copies of a client file, a site file and a host list: each gave the expected result or was refused with a message |
| Mount and S3 columns of the error table | Recorded: every case is provoked through every interface |

All runs were on a shared 32-core machine with a load average of 25 to 160.

| Seed | Duration | Build | Operations | Faults, with the site loss | Violations |
|---|---|---|---|---|---|
| 1 | 30 s | Before the fixes | 6,479 | 4 | 0 |
| 2 | 120 s | Before the fixes | 26,019 | 11 | 0 |
| 3 | 240 s | Before the fixes | 173 | 1 | 1: finding 1 |
| 3 | 240 s | After | 36,616 | 9 | 0 |
| 4 | 100 s | After | 14,225 | 6 | 0 |
| 5 | 100 s | After | 15,672 | 8 | 0 |
| 6 | 45 s | After | 9,920 | 5 | 0 |

Seeds 1 and 2 ran before site crashes were combined with storage faults. Rounds get slower as data accumulates, because each ends with `verify /`: several short runs inject more faults than one long run.

### Findings

No run lost an acknowledged file or returned wrong bytes. Each of these is fixed and has a regression test.

| | Found by | Problem | Fix |
|---|---|---|---|
| 1 | Recording | After a swap of two devices, both servers refused to restart | A misplaced device of the same cluster is a failed device, if the server has one of its own. The server waits for the previous owner's lock |
| 2 | Reading | `wait --remote-safe`, and `stat` at North, reported a file that was recorded as lost before North had its bytes | The dataset records such a loss; `wait` then examines its files and fails |
| 3 | Reading | `wait --remote-safe` returned for a renamed file that North had only under its old path | It waits for the last event that bound any component of the path |
| 4 | Authors | A repeated `put` succeeded although the stored copy was beyond repair | The shard takes the new extents |
| 5 | Authors | North said "not a directory" because of a file that the primary had replaced | It asks the primary |
| 6 | Authors | A server that could not reach etcd called a valid key unknown | It answers "unavailable" |
| 7 | Script | `finish` succeeded on an aborted dataset, and the reverse | Only a repetition succeeds |
| 8 | Script | A host list with a byte order mark was refused without showing why | Accepted |

For finding 4, always taking the new extents would be simpler. It was rejected because CRC-64 collisions are easy to construct, so a write grant could then change a closed file.

One suspicion was not confirmed: that logs run out of space on a site with tiny, full flash. With 32 MiB devices throttled at 80% and drain nearly stopped, 60,000 directories were created, three servers were killed, and deletion and `verify` still worked. The test did not reach the refusal level.

### Open

- A few rare cases still decide by size and CRC-64; [repeated-writes.md](repeated-writes.md) lists them.
- Repair checks the rows that were committed when it began. One committed later, within the sealed length, is checked only by reads.
- Between a rollback of North and its first contact with the primary, `remote_safe` describes the North that was.
- `follow` waits through outages only once it has connected.
- Destruction beyond the tolerated failures was tested for single files only.

### Repetition after the last fixes

Commit 4d833b8, with three new seeds side by side on the same machine at a load average of up to about 80: `PYTHONPATH=tools /usr/bin/python3 -m promise_check --seed N --duration 60`. Each seed ran once.

| Seed | Duration | Operations | Faults, with the site loss | Violations |
|---|---|---|---|---|
| 7 | 60 s | 8,934 | 5 | 0 |
| 8 | 60 s | 7,967 | 7 | 0 |
| 9 | 60 s | 8,611 | 6 | 0 |

### Findings that were fixed later

These came from further readings, and stayed open at first. Each has a regression test in `tests/simulation`.

| Problem | Fix |
|---|---|
| After a rollback of all of North, the primary kept calling files remote-safe and North never fetched them again. A key in North's etcd said that the sites had been compared, and was rolled back with everything else | No key: each new leader at North compares its shard. That costs one local call for each dataset |
| Repair trusted sources with valid device checksums, so a cell that contradicted the record gave a wrong chunk that counted as intact | It checks each rebuilt cell against the record. Reading a source more was rejected: it cannot tell which source is wrong, and has none to read at margin 0 |
| A repeated write was acknowledged over an unreadable or corrupt copy, and could replace a file that was still decodable. The mount was listed too, wrongly: it refuses every existing name | [A server compares the bytes](repeated-writes.md). This replaces the fix of finding 4 |
| A path below a file exited with 1 | It is "not found". Creating it is still "not a directory" |

Two more were waste, not wrong answers, and have no test: the restore from the peer listed all damaged segments every 10 s, and now only after `damage_version` has changed; a `shard_count` mismatch was logged twice a second for each shard, and now every 10 minutes for each server.

### All three interfaces

Each operation now takes the command line, S3 or a mount at random, so that one interface reads what another wrote. The S3 client is botocore's signer over plain HTTP, and the feed has a parser of its own. A further client binds one name to new bytes again and again (I10). The command above has become `promise_check local`.

| Decision | Why |
|---|---|
| An S3 request without a response moves to the next gateway; an error status is final | An SDK's retries would hide a 500 within the tolerated failures |
| A name with an unanswered S3 write is never vacated | A paused gateway may execute that write after the deletion, which is permitted |
| One process for each call on a mount | The checker's own children would inherit its open files, so its close would not be the last |
| A mount's listing is compared for one directory, and its `stat` may be 1 s old | That is what the mount promises |

Four reports were the checker's own mistakes: a field that only the S3 feed has; purges that a promoted North appends to a dataset; a "damaged" file that the kernel or flash had cached, and that was read correctly; and a write that a gateway accepted just after the command line had been refused, presumably on a grant that it held.

Local runs, each once, at a load average of 30 to 430. From seed 3 on the retention was 5 s, and from seed 5 on 30 to 60% of the files were deleted, to keep compaction busy.

| Seed | Commit | Duration | Operations | Faults, with the probes' | Violations |
|---|---|---|---|---|---|
| 2 | 63912ff | 40 s | 2,155 | 6 | 0 |
| 3 | 535276c | 60 s | 10,745 | 8 | 0, after the checker's mistake about purges was corrected |
| 4 | 5cf5807 | 90 s | 25,811 | 11 | 0 |
| 5, `--hardware` | 5e729d2 | 330 s | 77,727 | 13 | 0 |
| 6 | 27432f1 | 150 s | 31,392 | 18 | 0 |
| 7, with TLS | 27432f1 | 150 s | 28,257 | 16 | 0 |
| 8 | 1d10fc7 | 150 s | 38,077 | 20 | 0 |
| 9, `--hardware` | 1d10fc7 | 240 s | 42,563 | 11 | 0 |
| 10 | 95a0a80 | 150 s | 25,961 | 17 | 0 |
| 11 | c2138b1 | 120 s | 20,921 | 14 | 0 |
| 14 | 6562b9c | 90 s | 17,378 | 15 | 0 |

The defects of that version were found by reading and by script instead: see [library-assumptions.md](library-assumptions.md).

### On separate hosts

Commit db8ec31 on 2 x 16 virtual machines of one core, one server each, with 10+4, TLS and a failure timeout of 1 s. One client host ran all three interfaces for 485 s and deleted 40% of the files. What each fault could excuse was written down before the results were read: the fault's duration plus 10 s for the WAN, or plus 30 s for a site.

| Second | Fault | May fail |
|---|---|---|
| 15 | A flash device, a disk and a power loss at the primary | Nothing |
| 48 | A server with an etcd member is isolated for 15 s | Nothing |
| 80 | WAN cut for 20 s | What North must ask the primary |
| 115 | Power loss of the whole primary | The primary |
| 155 | A server can hear its site but not answer, for 15 s | Nothing |
| 185 | A flash device, a disk and a power loss at North | Nothing |
| 220 | The primary splits 8 to 8 for 15 s | The primary |
| 270 | Power loss of both sites; the primary returns without a flash device and a state directory | Both sites |
| 325 | A state directory, a disk and a pause of 12 s | Nothing |
| 360 | WAN cut, and a power loss during it | What North must ask the primary |
| 395 | 5% loss and reordering at one server | Nothing |
| 420 | North splits 5 to 11 for 12 s | North |
| 465 | A power loss | Nothing |
| After the audit | The primary's machines are destroyed under load; North loses two devices and a server | The primary |

**72,590 operations, 0 violations**: 31,763 through the command line, 20,556 through S3 and 20,271 through mounts, on 12,221 acknowledged files. Every name was read at both sites, and again at North without the primary. Until the primary was destroyed, writes failed only while both sites were down. Compaction moved 3.3 GB at the primary, and `admin fsck` found nothing at either site. A rehearsal at 63912ff had 38,249 operations, 7 faults and no violation.

What this run does not show:

- Five changes to the product followed it, up to 6562b9c. Only the local seed 14 covers them.
- The emulated power loss keeps `O_DIRECT` writes, so it tests the syncs of RocksDB and etcd but not those of the devices. [real-hosts.md](real-hosts.md) has that test.
- A full backlog, a file beyond repair and the hardware changes were provoked only on local clusters.
- An S3 write waited 12 s during the one-way cut, and one waited out the client's 90 s on a gateway that had lost power. A deployment needs a load balancer with health checks, or short client timeouts.

### After the memory limits and the manager's changes

These changes added promises that the check did not reach: its load used only the admin key, which is not stored in etcd and has no limit on connections or listings.

| Promise | Check |
|---|---|
| A stored key keeps working through every fault, at both sites | Recorded: the load now uses a key with grants for its beamlines only |
| A copy, which waits for read and write memory at once, has the source's bytes | Recorded: a rename that draws S3 is now CopyObject |
| A gateway that is short of memory ends slow transfers, stores and returns no part of a file, and serves other keys | Recorded: 240 transfers of three keys pause and then continue. This stage runs without faults |
| Memory stays within the configured limits; refusals at `max_connections` | Read. The authors' tests measure it |
| A paused or killed manager fails no operation | Recorded, on 16 servers. The rules for sites above 64 servers were only read |
| `history_retention` | Read. Lowering it erases versions out of order, which is safe: the oldest snapshot only rises, and a deletion is no tombstone |

Reading every product change from 60ba2a5 to 8408902 found no loss, wrong answer or deadlock, and every changed test is as strict as before. One error had the wrong code: a read that live but overloaded servers refused was reported as data loss (fixed in ac186ca). Left as it is: at the limit for abandoned requests, the connection that grew last is closed, not the largest, which costs a retry.

Local runs, each once, on the shared machine:

| Seed | Commit | Duration | Operations | Faults, with the probes' | Violations |
|---|---|---|---|---|---|
| 21 | 0d3eca5 | 30 s | 4,757 | 7 | 0 |
| 22 | 0d3eca5 | 100 s | 17,307 | 13 | 0 |
| 23, `--hardware` | 0d3eca5 | 100 s | 43,477 | 8 | 0 |
| 24, with TLS | b2395ec | 100 s | 20,178 | 13 | 0 |
| 25 | 792cc2d | 100 s | 19,393 | 13 | 0 |

#### On separate hosts, after the last fix

Commit 8408902, run once, on 2 x 16 virtual machines of one core with 10+4, TLS, a WAN round trip of 4 ms and the default failure timeout of 500 ms. One client host ran all three interfaces for 440 s and deleted 40% of the files. What a fault may excuse was again written down before the run: its duration plus 10 s for the WAN, or plus 30 s for a site.

| Second | Fault | May fail | Longest write of the command line or a mount |
|---|---|---|---|
| 19 | A flash device, a disk and a power loss at the primary | Nothing | 1.2 s |
| 50 | The primary's manager is paused for 10 s | Nothing | 0.6 s |
| 74 | WAN cut for 20 s | What North must ask the primary | 1.1 s |
| 111 | Power loss of the whole primary, for 5 s | The primary | 7.0 s |
| 151 | A server can receive but not send, for 15 s | Nothing | 0.7 s |
| 181 | A flash device, a disk and a power loss at North | Nothing | 0.9 s |
| 207 | Two disks, and the primary's manager is killed | Nothing | 1.0 s |
| 235 | A server can send but not receive, for 12 s | Nothing | 1.2 s |
| 261 | Power loss of both sites; the primary returns without a flash device and a state directory | Both sites | 8.7 s |
| 307 | A state directory, a disk and a pause of 12 s | Nothing | 1.5 s |
| 334 | WAN cut, and a power loss during it | What North must ask the primary | 1.1 s |
| 368 | North's manager is paused for 10 s | Nothing | 0.6 s |
| 386 | 5% loss and reordering at one server | Nothing | 1.0 s |
| 406 | The primary splits 8 to 8 for 12 s | The primary | 14.4 s |
| After the audit | The primary's machines are destroyed under load | The primary | |
| Then | North loses two devices and a server | Nothing | |

**64,291 operations, 16 faults, 0 violations**: 27,943 through the command line, 18,559 through S3 and 17,789 through mounts, on 10,958 acknowledged files. Every name was read at both sites, and again at North without the primary. `admin fsck` found nothing at either site. The gateway ended 81 of the 144 paused uploads with status 400, and none of them left a part of a file.

Apart from those uploads and until the primary was destroyed, five writes failed, all while both sites were down. During the WAN cuts, 15 attempts to bind a vacated name to other bytes were refused, as I10 requires; the check does not judge failures of that client's writes, so their messages were read instead.

What this run does not show:

- The second load took 16 s to start, so it had run for only 4 s, and acknowledged 100 mutations, when the primary was destroyed.
- As before, the emulated power loss keeps `O_DIRECT` writes, and a full backlog, a file beyond repair and the hardware changes were provoked only on local clusters.
- As before, S3 needs a load balancer: one write waited out the client's 90 s on a gateway that had lost power, and others 5 s on a silent one.

The primary's mount was killed after the loss of its site, as in a local run. The client host had no `fusermount3`, so that stage ended with an exception while removing the mount point. Its record was complete.

### After the fix of the rolling restart

A model that wrote none of them read the changes from aaddd22 to a0002bb, except fbe2147, which had its own review. It found no loss, wrong answer or hang. The refactoring keeps every value, and a mount's memory release ends with its worker loop. The changed docs add one promise that the check does not reach: a restart continues after a lost response. `test_rolling_restart.py` has a test for it, with a paused server.

| Changed test | Strictness, by reading |
|---|---|
| fsck with four failed servers | The same devices and assertions. Only the injection is now atomic |
| The promise check's loss of the primary | North's operations are judged by their own results. One case is newly accepted: a killed download may leave the complete, correct file. A partial file, or a file after an error exit, is still a violation |
| `start_through_link` | The same steps and assertions, and one more wait |

Two defects of `admin restart` were open at a0002bb, and 8e49c6c fixed both. One script showed them: it paused a server during `server --check`, ran the command with `--timeout 5s`, and resumed the server after the command had ended.

| Defect at a0002bb | Fix | The same steps at 8e49c6c |
|---|---|---|
| A server could restart outside maintenance. It checked its mode only before `server --check`, as it did before these changes. The resumed server restarted although it was active again and the command had failed. The site sees that as a crash, possibly while another server is in maintenance | After `server --check`, and again after the audit record, the server checks the request's deadline, its mode and the end time of its maintenance | No restart: "the request has expired" |
| `--timeout` could be exceeded by 60 s, the client's operation timeout, because one attempt retried for that long. The command ended after 60 s and left 115 audit records | The attempts share one deadline | The command ended after 5.2 s and left 8 audit records |

A model that did not write 8e49c6c reviewed it and found no hang. An expired request is repeated with twice the timeout, so a slow `server --check` still succeeds. The only wrong refusal that it found needs a server whose wall clock is ahead by the rest of the maintenance, by default almost 15 minutes. These remain:

- **A server can still restart just after `admin maintenance end`.** It decides by its own copy of the map, and an early end expires neither the request nor the end time in that copy. A script ended the maintenance while the server was paused in `server --check`. The server restarted after a pause of about 0.05 s, and refused after 0.2, 1.6 and 4.2 s; each ran once. "A server does not restart once its maintenance has ended" in [Rotation](../docs/operations.md#reload) therefore holds only for a maintenance that expires, or once the new map has arrived.
- A refusal by the second check follows an audit record that says "succeeded", and its message does not name the server. The pause of 1.6 s showed both.
- By reading, `--timeout` applies to each wait separately. An attempt of the wait for the server's return can still take 60 s for each call if the site does not answer.
- The regression test does not measure the command's duration, so it does not cover the second defect. The request's deadline refuses its restart before the mode and the end time are checked.

Local runs through all three interfaces, each once, at a load average of 100 to 190 for a0002bb and 30 to 190 for 8e49c6c. Seed 32 was chosen beforehand because its first rounds are a rolling restart and a rotation, which restarts both sites three times.

| Seed | Commit | Duration | Operations | Faults, with the probes' | Violations |
|---|---|---|---|---|---|
| 31 | a0002bb | 150 s | 32,195 | 14 | 0 |
| 32, `--hardware` | a0002bb | 100 s | 33,114 | 6 | 0 |
| 32, `--hardware` | 8e49c6c | 100 s | 33,462 | 6 | 0 |
| 33, with TLS | 8e49c6c | 60 s | 11,837 | 11 | 0 |

What these runs do not show:

- They are local. The last run on separate hosts was at 8408902.
- Neither run of seed 32 reached an evacuation, or a fault during a restart. At 8e49c6c no restart was refused; only the scripts and the regression test reach its refusals.
- Only seed 33 used S3 over TLS, and it had no rolling restart or rotation.
- The check does not measure a mount's memory; the [soak run](soak-run.md) does.

### Format 2: upgrades, remote-safe trees and damaged stores

A model that wrote none of format 2 listed what the manual and the changelog now promise.

| Promise | Check |
|---|---|
| A site of 0.1.0 is upgraded under load without an error, and the new features work on its data | Recorded with `--upgrade-from`, in both orders of the sites. The old mounts keep running, and the trees of the later stages are written by 0.1.0 |
| North returns whatever is called remote-safe, for files and directories | Recorded: `stat`, `ls`, `wait`, the extended attribute and S3 at both sites, after renames and restores, under faults, during a cut and after a promotion. Not covered: the feed after a restore or a rename, `export-unreplicated` and `record-lost` |
| No stale bytes under a reused name | Recorded: the same size and CRC, a file below a deleted link, and a directory renamed onto a vacated name |
| `get -r`, `verify` and `manifest export` succeed at North only with the whole tree; a finished dataset needs no primary | Recorded |
| `key revoke` says where the key is refused | Recorded, through clients that were connected before |
| A flipped bit in a metadata store is a tolerated fault | Recorded. The bit is in the largest table file, not in a chosen table |
| No server aborts | Every log is searched for a failed check after each fault |
| Rollback of a site, full state directories, bad sectors, drafts and permissions of the mount, MD5, S3 links, host names in TLS, the loss of a rack | Not checked here; only their authors' tests cover them |

A tree has one writer, which also does all of its reading. So the checker knows what the primary holds during each read, and needs no model of what North may lag by. "North, promoted now" is observed as what North returns during a cut.

To see whether the new checks can fail, the stage of the cut ran against 0.1.0. It reported all seven changed datasets, the finished one and the revoked key: 54 violations, and none against the new program. That stage takes about 40 s, mostly North's 3 s waits for the primary.

| Finding | Cause | Result |
|---|---|---|
| Four chunks were quarantined after the first upgrade, with the alert for lost metadata | [Deletions of format 1 had no record yet](chunk-deletion.md#format-1) | Fixed, with a test in `shard_reconciler_test.cpp` |
| "A mutation was applied twice" for `make_directory` | The checker's mistake: a directory that S3 empties now ends, and the next put makes it again | The check accepts that only after a `remove_directory` that directly follows the deletion of the last entry. The load deletes a dataset's last file through the command line, which keeps its feeds |
| `verify` failed at a North that was not yet upgraded | The checker used the new command line there, against the changelog's order | Left as it is: `get -r`, `verify`, `manifest export` and `wait` on a directory exit with 1 and "does not serve method". A new command line works against an old primary, except for `ls --deleted` |

Local runs through all three interfaces, each once, at a load average of 15 to 160. The first two upgrades, both of seed 41, ended with the findings above.

| Seed | Options | Program | Duration | Operations | Faults, with the probes' | Violations |
|---|---|---|---|---|---|---|
| 1 | | 7ed1516 | 20 s | 8,205 | 8 | 0 |
| 50 | `--io-loops 2` | 035f16c with the fix | 120 s | 18,049 | 10 | 0 |
| 41 | `--upgrade-from`, the primary first | 035f16c with the fix | Upgrade of 120 s, one fault | 27,307 | 8 | 0 |
| 42 | `--upgrade-from`, North first | 035f16c with the fix | Upgrade of 130 s, one fault | 31,394 | 8 | 0 |
| 51 | `--racks 4`, retention 5 s, 40% deleted | 08f1a60 | 90 s | 14,615 | 11 | 0 |
| 52 | `--io-loops 2`, every storage fault a flipped bit | 08f1a60 | 80 s | 14,274 | 11 | 0 |

In seed 52 all four damaged stores were noticed and replaced. No run injected a fault during an upgrade, and none was on separate hosts.

#### Repetition after the last features

Commit dae3996, run once: `--seed 61 --duration 90 --upgrade-from` 0.1.0, through all three interfaces. The upgrade took 121 s, the primary first. Four faults at the primary followed in 108 s: two crashes of the site with rolled-back or swapped devices, six servers without devices, and a flipped bit with an emptied state directory and a crash. **41,858 operations, 11 faults with the probes', 0 violations.** Its servers had no I/O loops and no racks; those last ran at 08f1a60.
