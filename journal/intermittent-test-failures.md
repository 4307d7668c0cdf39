# Intermittent failures of the cluster tests

## Problem

CI failed once in the promise check's last probe, on a commit that had passed the whole suite shortly before. One passing run says little about 344 tests with real processes, so the suite was run in loops, two or three at a time on 32 cores, at a load average of 60 to 210. That is harsher than CI, which is the point: a slow disk or scheduler widens every race. Each loop had its own network namespace, because two pytest runs would otherwise share ports.

| Commits | Runs of the whole suite | Failed runs | Cause |
|---|---|---|---|
| aaddd22 to 09f7abd | 4 | 1 | Truncation against repair |
| 6327088 | 14 | 2 (3 tests) | The rolling restart |
| a0002bb | 9 | 0 | |
| 8e49c6c, the final code, at a lower load | 4 | 0 | |

Thirteen passes bound the failure rate only weakly: below 21% at 95% confidence.

## Repair is faster than the fault injection

Two tests expected a loss and found none. The product was right both times.

| Test | Injection | What the logs showed | Replacement |
|---|---|---|---|
| A file with ten damaged cells is unreadable | The test searched 2 GB of devices for 10 s and overwrote each cell as it found it | Six chunks were rebuilt meanwhile, one after the other, and the read returned the correct bytes | Search first, then write |
| fsck lists a file on four failed servers | 24 truncations, which took 1 s on a busy disk | The first repair started 0.65 s after the first truncation, and the segment was never lost | Pause the four servers meanwhile |

The first guess for the trigger of the first case was the repair of a killed server's chunk. The independent review found no such repair in the log: scrub, which reads at least 2 MiB/s on each server, had found the first cell, and each repair found the next. With `--scrub-period 4s` and the tests alternating, the old one let the read succeed in 2 of 5 runs and the new one in 0 of 5. From its first write to its last, the old one took 6.6 to 16.5 s and the new one 0.11 to 0.53 s.

| Not built | Why |
|---|---|
| Pausing North during the whole search | Ten seconds end every lease, and the read could then fail for that reason, which would weaken the probe |
| Searching again until no intact copy is left | The scrub test damages one cell and wants it repaired, so the loop would fight the repair |

The review also found a race that had not failed yet. After destroying the primary, the check killed all operations after 1 s and reported North's as failed reads, although a listing there may wait 3 s for the primary. It now kills only the primary's.

## The rolling restart

This one was a product defect. A server restarted 50 ms after it had accepted the request, which was meant to let the response leave. The response, however, waited for the sync of the audit record. On a busy disk it was lost, the client repeated the request, and another server answered "is down". The command then ended the maintenance of a server that was down, and stopped.

| Option | Result |
|---|---|
| A longer delay | Not built: a response can be lost for other reasons too |
| Treat "is down" as acceptance, and wait for the new process | Not built: a server that was only paused never restarts, and the command would wait 15 minutes |
| Restart after the audit record, and repeat the request while the server is down | Chosen. The request names the incarnation, so a repetition is safe |

The test pauses a server from inside its `--check` script, which gives the same error every time on the old code. With that set-up the review found two more defects: a server that continued after the command had given up still restarted, outside its maintenance, and the repetition ran 60 s past `--timeout`. The server now checks the request's deadline, its mode and the end of its maintenance just before it restarts. It needs the two times because its map is out of date after a pause. If an operator ends the maintenance early, a server that has not yet received that map can still restart within the request's deadline, which is 4 s at first.

## Seen and left

- A name that a listing gave to the kernel is cached for 1 s from then, not from the listing's snapshot. Counting from the snapshot would make every `stat` of a long `ls -l` a call to the site; see [mount-listings.md](mount-listings.md).
- North waits 3 s for the primary's answer about an unknown name. A longer stall gives "primary unreachable", which the promises allow and the check rejects. The slowest of 314 such lookups under load took 0.77 s, and no weaker check was accepted.
- The short promise check and soak run in CI end after a fixed time, so a loaded machine gets through only two or three fault rounds.

## A restarted server was marked down again

`ClientRead.VerificationDoesNotMistakeStaleStateForDamage` began to fail when an unrelated change moved its timing. The log showed the server return, and be
marked down 200 ms later. The first guess was connection attempts that still waited in TCP's backoff; restarting them on a new incarnation changed nothing, and
was removed. A trace of the manager's inputs showed four peers that reported the server unreachable: they did not yet have the map with its new incarnation. Such
reports are now ignored for two failure timeouts after a restart.

## Three simulator seeds with staged files and names

| Seed | Cause | Change |
|---|---|---|
| 23 | A staged writer read the previous version with a reader's timeout of 3 s, so a power cut of the site failed the write | Such reads wait as a write does |
| 245 | After a refusal, a client registers its open files with an empty commit. One reached a staged file during its open, and set the draft's size to 0 | A file that has a draft is not registered. The first test of it passed without the fix, until its opens were made slow enough to overlap a refusal |
| 1333 | The test was wrong. It read a file only to learn its type, while five of its eight servers were down, and took the error for a change of unknown outcome | It lists the entries instead |

`test_fsck_reports_a_dead_server_and_an_unreadable_file` failed at a load average of 240. It waited for a lost segment, which paused servers that are marked down
also cause, and so ran before the damage was recorded. It now waits for that record.

Seeds 1 to 20,000 pass after these changes.

## The cluster tests on two cores

Thirteen workers ran the suite, each confined to two cores, in 110 minutes in all, without three tests that were interrupted. Together they filled the host's disk once, which failed 18 tests; all but one of them passed when repeated. One more failure was the
test's own: it expected a shard replica on a new server as soon as the chunks were balanced, and now waits for it.

**Open:** `test_beamtime_through_s3_survives_failures_and_a_wan_cut` fails on two cores, three times of three with free disk space, and passes twice of twice with version 0.1.0.
One run counted 707 errors and no violation, and mutations stall for up to 19 s. It passes with more cores. The cause is not traced; the earlier takeovers and the marking of slow servers, which a
starved site may set off everywhere, are the first things to rule out. The promise check did not end within four minutes on two cores.

The demo is bound by the processor on two cores. Two simultaneous pairs beside those workers reached 32 and 24 MB/s of the offered 45, against 26 and 22 for version 0.1.0.

## Four refused submissions

CI refused four submissions for one or two failures among 1,300 tests with real processes. Four of the five named failures were product bugs, two of which showed only on a quiet machine: [a draining chunk counted twice](bug-draining-chunk-counted-twice.md), [the status was ahead of the servers](bug-status-ahead-of-servers.md), and [a server never left a hung etcd member](bug-hung-etcd-member-never-left.md). The fifth, in `test_record_lock_ends_before_publication`, did not recur in 424 runs.

Five tests were wrong, and failed at load averages of 220 and more:

| Test | Assumption | Replacement |
|---|---|---|
| `test_paused_transfers_of_many_keys…` | One second of sending makes the gateway's memory short | It sends for at least that long, and then until the gateway has answered an upload or read all of them |
| `test_promotion_during_rejoin_purges_source_of_move` | The WAN is cut within the 1.5 s of the target's copy | An earlier file of 60 MB holds the target back for 30 s, and the test asserts that North lacks it. That file is purged after the cut: the first attempt left it, and the rejoin then missed its 90 s at a load average of 260. Both versions end with the same promotion report |
| `test_invented_extent_keeps_segment_on_flash` | Nine rows are appended, and two encoded in Python, within a segment's idle timeout of 5 s | All are encoded first, and each publication restarts the timeout. `append_row` now takes only encoded rows |
| `test_link_of_replaced_staged_name_gives_estale` | `link` never gives `ENOENT` | The files are set-user-ID; see below |
| `test_reconcile_merges_dataset_below_failed_parent` | No drain runs between the search for a file's bytes and their damage | `damage_file` waits until a running site has drained, for all its callers |

Linux fails `link` with `ENOENT` if the source's link count is 0 after the lookup, on tmpfs too. On a mount, the kernel sees that count when `fs.protected_hardlinks` checks the source's permissions and its attributes have expired, which for a staged file takes 100 ms. Accepting `ENOENT` from a slow call would also accept a wrong answer of the mount. The kernel skips that check for a set-user-ID file, so with such files the test still accepts no error. With the mount paused 47 times for 0.15 or 1.2 s, ordinary files gave `ENOENT` in 9 of 74 calls, and set-user-ID files in 0 of 48.

Other tests were only at risk. Their set-up now waits for the state that they assume:

| Assumption | Wait |
|---|---|
| A reloaded setting is in force | `reload_and_wait`: the manager's log reports the adoption, and a status has been answered since |
| After a sleep, the shards' leaders no longer move | `wait_until_settled` after the sleep |
| The manager has stored a failed device within 2 s | The map in etcd lists it |
| A killed server's etcd member has exited | `kill_site` or `kill_servers_with_etcd_members`, before a state directory is copied, moved or deleted |

Of the strict expected failures, a reading found one that a slow machine could make pass: the cycle of two processes' locks was released after 2 s, perhaps before it had formed. It now lasts until `EDEADLK`.

**Still at risk.** `test_replaced_staged_name_gives_estale` fails if its mount stalls for over 1 s, which is the known issue of `test_delayed_open_of_replaced_name_gives_estale`. `test_restored_metadata_truncates_open_segment` must copy its state directories within a segment's idle timeout.

### The environment

Each stage has its own network and process namespaces, and its clusters are on ext4 in memory. The conda clients are pinned, and the interop clusters end with their module. A failed regression test prints its assertion and its servers' logs. `make test` runs every stage and ends with a summary. The stages with real processes stay in series, and now precede lint and the sanitizers, because their failures take longest to trace.

### Runs

Unless marked as idle, each shared 32 cores with other tests and builds.

| Run | Result |
|---|---|
| Full, at `0542a4a6`; from the sanitizers on at `1040213f` | 62 minutes: unit tests 85 s, cluster 1,060, regression 873, lint 443, ASan 860 and TSan 159 with cold caches, mutations 229. One unit test failed: it still expected a removed command, and was restored |
| 656 cluster tests at `fe3ca181` | Passed |
| 279 regression tests at `f6fa160b` | Two failed, as below |
| Full, at `36049cde`, idle, warm cache | Passed in 41.5 minutes: unit tests 76 s, cluster 874, regression 731, lint 226, ASan 409, TSan 69, mutations 108 |
| The same, by CI | Passed in 41.4 minutes |
| At `edcf1579`, cold cache, load average 100 to 240; stopped after 52 minutes, after the regression tests | Failed, each time for a change that had just been merged. The simulator did not compile, so no unit test ran. One of 837 cluster tests found a link to a journal file that came in a later commit. Six of 660 regression tests failed at [a new exit status of `ls -r`](bug-north-does-not-report-staging-dataset.md), which was undone |
| Full, at `ced8cb26`, idle | Passed in 2,906 s |
| The same, by CI | Failed in 2,740 s, in one of 840 cluster tests, as below |
| The same, at load averages of 130 to 330 | Passed in 6,085 s |

| Test | Cause |
|---|---|
| `test_purge_through_isolated_server_purges_source_of_move`, 3 of 60 runs | [A product bug](bug-switch-stays-with-isolated-server.md) |
| `test_follower_blocks_at_recorded_loss_during_wan_cut`, 8 of 8 runs | `damage_file` now waits for drain, and on a disk the first bytes of a cell share a page with the preceding file, which was destroyed too. The test passed only if that file had replicated before the cut. The damage is now in the middle of each cell; no assertion changed |
| `test_full_capacity_tier_serves_reads_repair_replication_and_purge`, once in CI; 0 of 100 runs at a load average of 100 to 250 | [A product bug](bug-rebalancing-ends-capacity-refusal.md) |

Most tests with real processes that were added between `36049cde` and `ced8cb26` were then repeated at a load average of 130 to 250, without a failure: 36 tests 12 times, and 14 tests 5 times. `test_returning_north_acknowledges_for_new_site` had timed out once at a load average of 239. It passed 8 of 8 runs, and that timeout is not traced.
