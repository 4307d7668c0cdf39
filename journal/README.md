# Journal

Each file records one design decision: the problem, the options with their numbers, the choice and what failed. Sections named "as built" describe a mechanism in detail. Each file `bug-*.md` has one bug or class of bugs, with its cause and its tests. The [manual](../README.md) describes the current product.

## Design and runtime

| Entry | Subject |
|---|---|
| [Coroutines: a small task type over Asio](coroutine-runtime.md) | The task type, deadlines and cancellation |
| [A server on several cores](io-loops.md) | Which threads receive, verify and submit bytes |
| [A loop of its own for the metadata](metadata-loop.md) | Keeping RocksDB's blocking calls off the main loop |
| [Bounding a server's memory](server-memory.md) | Limits that do not depend on the number of clients, and flow control |
| [What the code assumes of etcd, RocksDB, io_uring and FUSE](library-assumptions.md) | The assumptions behind the simulator's models, and which ones fail |
| [A lost timer wake-up](lost-timer-wake-up.md) | Why a unit test program never ended |
| [The oldest supported program is 0.6.0](oldest-supported-program.md) | Which programs the handshake refuses, and which stored formats still open |

## Devices and chunks

| Entry | Subject |
|---|---|
| [Device layout: a journal for the inventory, frames on flash, pages on disks](device-layout.md) | The structures on a device, and the chunk store's schedules |
| [Device I/O: io_uring for media, direct calls for tmpfs](device-io.md) | Which system calls serve which kind of device |
| [Device names that change](device-names.md) | Device paths that pass to other disks between boots |
| [Bad sectors](bad-sectors.md) | Surviving an unreadable sector without failing the device |
| [Striping or packing](striping-or-packing.md) | The seeks that a small file costs |
| [Pacing the drain](drain-pacing.md) | The latency of closes when all segments fill together |
| [Deleting chunks on a record](chunk-deletion.md) | When a chunk may be deleted, and when it is quarantined |
| [Compaction by rows, and trimming removed datasets](compaction.md) | Freeing the space of partly dead segments |
| [A full file system under sparse devices](full-file-system.md) | `ENOSPC` below a device file |
| [A full state directory](full-state-directory.md) | `ENOSPC` below RocksDB and etcd |
| [Compaction and repair at a full site](full-capacity.md) | Freeing and rebuilding without free space |
| [Merging short segments](merging-short-segments.md) | Keeping occasional small files from filling a site |

## Checksums and the data path

| Entry | Subject |
|---|---|
| [One checksum: CRC-64, combined instead of recomputed](checksums.md) | Cell, append and file checksums from one pass |
| [Encoding and checksumming a row in one pass](row-encoding.md) | Parity and checksums while a row is in the cache |
| [Proving holes](proving-holes.md) | When a range without an extent may be served as zeros |
| [A repeated write compares bytes](repeated-writes.md) | Why equal size and checksum do not suffice |
| [Tuning the write path](write-path-tuning.md) | Each change since the baseline, with its gain |
| [Tuning the read path](read-path-tuning.md) | The profile of reads from flash, and their timeouts |
| [CPU time of reads and writes of large files](bulk-path-cpu.md) | A suspected regression of reads and sustained ingest |
| [One file on several cores](one-file-on-several-cores.md) | The client's I/O threads |
| [Writing around a slow server without a storm of rewrites](writing-around-slow-servers.md) | When a writer abandons a segment |
| [A window for a client's appends](append-window.md) | Writing at the rate of a slow uplink |

## Metadata and etcd

| Entry | Subject |
|---|---|
| [Shard log: positions, followers and failure detection](shard-log-takeover.md) | Takeovers, and the cost of idle shards |
| [Shard log: batches of 32 KiB](shard-log-batch-size.md) | How much of the log a follower applies at once |
| [A leader that sends heartbeats but receives no calls](unreachable-leader.md) | Detecting a one-way network failure |
| [The store operations of a close](metadata-records.md) | The cost of a close, and each operation of the state machine |
| [Verifying the metadata stores](verifying-metadata-stores.md) | Detecting damage that RocksDB does not report |
| [Scheduling reads behind commits](read-scheduling.md) | Keeping readers from stalling closes |
| [100 million files, and a full server's chunks](large-namespace.md) | A site at full size |
| [Staging datasets](staging-datasets.md) | Files that can change until `finish` |
| [Directory protection by id](directory-protection-by-id.md) | The mode and owner of a directory that is made again |
| [etcd supervision and failover](etcd-supervision.md) | Members that live in state directories which can be emptied or rolled back |
| [Recovering from the loss of an etcd majority](etcd-majority-loss.md) | Restarting from the surviving directories |
| [Relaying a connection around a cut path](relayed-connections.md) | Reaching a leader through another server |
| [etcd and the path of a close](etcd-and-closes.md) | Hedged swaps, the overlap of log segments, and a dataset's first file |
| [Stalls while a shard changes its log segment or leader](stalls-of-log-changes.md) | The reserved epoch, competing candidates, slow marks and suspect racks |

## Health, admission and repair

| Entry | Subject |
|---|---|
| [Manager election and health](manager-election.md) | Replacing the manager without leases |
| [Admission control](admission-control.md) | One controller for tiers of any size |
| [Quotas and closing of proposals](proposal-quotas.md) | Rules that change without a restart, and hold after a promotion |
| [Keeping visitors from slowing ingest](visitors-and-ingest.md) | Followers and greedy keys at the gateways |
| [Servers that are sick and not dead](sick-servers.md) | Detecting and avoiding slow servers |
| [Servers that run a tenth of the time](starved-servers.md) | Stalls when paused servers are in every segment |
| [Hosts and racks](failure-domains.md) | Placement that survives the loss of a host |
| [Hardware changes, restarts and rotation](hardware-changes.md) | Evacuation, rebalancing and maintenance |
| [Declustered rebuild in prior systems](declustered-rebuild.md) | How other systems rebuild a large disk |
| [Repair scheduling: margin order against first come](repair-scheduling.md) | A model of repair policies at the campus's size |
| [Urgent repairs overtake running ones](repair-overtaking.md) | Suspending repairs of a higher margin |
| [Can one disk be rebuilt in 30 minutes?](one-disk-rebuild-time.md) | The bounds on the rebuild of one disk |
| [The speed of a small rebuild](rebuild-speed.md) | The rebuild of one server, with and without ingest |
| [One health assessment, and figures that tell the truth](site-health.md) | The findings behind the status page, the metrics and the alerts |
| [Readers, rebuilds and deletions beside closes](background-work-and-closes.md) | Where a close waits, the read throttle and the deletion pacer |

## Replication

| Entry | Subject |
|---|---|
| [One meaning of remote-safe](remote-safe.md) | The definition that every interface uses |
| [Sharing the WAN](sharing-the-wan.md) | Weights of datasets on two links |
| [Reading across a slow WAN](reading-across-a-slow-wan.md) | Replicators and redirected readers on a slow link |
| [Reading a backlog from disk](reading-a-backlog-from-disk.md) | Replicating small files without a seek for each cell |
| [Replication without a WAN limit](replication-throughput.md) | What bounds replication when the links do not |
| [One dataset at full rate](one-dataset.md) | Replicating a busy dataset on several servers |
| [Replicating the removal and re-creation of a dataset](dataset-removal.md) | Ordering the events of two shards |
| [A file waits for its ancestors' permissions](permissions-ahead-of-events.md) | Protecting a file whose ancestors' datasets are behind |
| [An index of the targets of moves](move-index.md) | Making a deletion's cost independent of the backlog |
| [Log growth with incomplete replicas](log-growth-with-incomplete-replicas.md) | Continuing ingest while a shard's replica is seeded |
| [Waits that hold what their dependency needs](waits-that-hold-resources.md) | Deadlocks between a dataset and its parent |
| [Copies that are complete, or say that they are not](complete-copies.md) | `get -r`, `verify` and manifests at a site that is behind |
| [Replication on loaded servers](replication-on-loaded-servers.md) | Why the windows stayed small on fast links |

## Site loss and rollback

| Entry | Subject |
|---|---|
| [Recovering after the loss of the primary](recovering-after-site-loss.md) | The promotion and its report |
| [Failback](failback.md) | Rejoining and switching roles |
| [A whole site that is rolled back](site-rollback.md) | Comparing and reconciling two histories |
| [What a site may say when either site may be an older copy](unknown-history.md) | The lease, and the confirmation after a restart |

## The mount

| Entry | Subject |
|---|---|
| [The exact last close](last-close.md) | Publishing at RELEASE, behind a sealed draft |
| [Detecting the last close](last-close-detection.md) | The former search of `/proc`, and the rules for killed writers |
| [Keeping the bytes of an open file](saving-open-files.md) | Three ways to lose those bytes, and their fixes |
| [Open and staged files in the mount](staged-files-in-the-mount.md) | Readers of files that are being written |
| [File locks across the site](site-locks.md) | A lock service that was built and removed |
| [Inode numbers, times and owners in the mount](mount-attributes.md) | Attributes that stay the same across a close and between mounts |
| [Random overwrites in a large open file](random-overwrites.md) | The write amplification of small overwrites |
| [Listing millions of files through the mount](mount-listings.md) | The cost of `ls -l` |
| [The speed of one program on the mount](mount-speed.md) | One stream, and `tar x` of small files |
| [An exclusive flock claims a name](flock-by-claim.md) | Exclusion between hosts without a lock service |
| [Small files in the mount](small-files-in-the-mount.md) | The round trips of `tar c` and `tar x`, what is fetched ahead, and the withdrawn early claims |

## S3, the command line and the libraries

| Entry | Subject |
|---|---|
| [The S3 gateway and the feed](s3-gateway.md) | A stateless client of the site |
| [Checking the gateway against AWS's documents](s3-conformance.md) | What S3 promises beyond the requests of common clients |
| [Keys for names that are not UTF-8](s3-key-encoding.md) | Escapes that lead back to their entry |
| [Entity tags are identities](s3-entity-tags.md) | Why the `ETag` has a version |
| [An MD5 for rclone](s3-md5.md) | Keeping rclone from comparing only sizes |
| [Symbolic links and directories in S3](s3-links-and-directories.md) | Which keys follow links, and when directories end |
| [Throughput of the S3 gateway](s3-throughput.md) | The CPU time of uploads and downloads |
| [Resuming put, get and follow](resumable-transfers.md) | What a repeated command may skip |
| [A C library](c-library.md) | An interface for programs that are not built with clang |
| [S3 requests that arrive late, without their disconnection](s3-late-requests.md) | Refusing a delayed deletion or replacement |

## Security

| Entry | Subject |
|---|---|
| [What servers accept from a key without the admin grant](request-audit.md) | A review of the fields that servers stored or trusted |
| [Binding the handshake to TLS during an upgrade](binding-the-handshake.md) | Closing a relay of the key handshake |
| [Access to the status page](status-page-access.md) | Tokens, and what the page shows without one |

## Testing

| Entry | Subject |
|---|---|
| [The whole-cluster simulator](simulator.md) | Replayable runs of both sites with faults |
| [Seeded bugs as patches](mutations.md) | Checking that the tests detect a removed safeguard |
| [Fuzzing the native protocol and the devices](fuzzing.md) | The fuzzers and their findings |
| [Independent check of the promises](promise-check.md) | Recording clients' requests under faults, and checking the record |
| [Review of the code that deletes or moves data](review-of-destructive-code.md) | A model's review of compaction, trimming and hardware changes |
| [The one-hour run](soak-run.md) | Looking for leaks under faults |
| [Bounding the cluster tests](bounding-the-cluster-tests.md) | Why pytest-timeout alone bounds no test |
| [Intermittent failures of the cluster tests](intermittent-test-failures.md) | Their causes and fixes |
| [What was kept of a refused submission](keeping-refused-work.md) | Fixes that stayed, rules that were replaced, and features that were removed |
| [Unconfirmed leads](unconfirmed-leads.md) | Suspected bugs without a reproduction |
| [The package on a stock Debian host](packaged-host.md) | What an operator gets from the `.deb` |

## Measurements

| Entry | Subject |
|---|---|
| [Where the time goes](where-the-time-goes.md) | The profile of ingest on one machine |
| [Figures after the speed work](figures-after-the-speed-work.md) | Every run against 0.6.0 and MinIO, and what stands in the way of twice and three times the best peer |
| [The main job at full size](main-job-at-full-size.md) | The table before and after the speed work, with a burst that overflows flash and a long rebuild |
| [Where the time goes on separate machines](where-the-time-goes-on-separate-machines.md) | Whether servers wait for each other or for their hardware |
| [Baseline: the first complete, untuned write path](baseline.md) | The starting point of all tuning |
| [The campus profile and faults on real processes](campus-faults.md) | Stalls and rebuilds in a beamtime, and the benchmark commands |
| [Measuring stalls at 80% of the top rate](stalls-at-peak.md) | A method for a machine without a steady top rate |
| [The first runs on separate hosts](real-hosts.md) | The campus run and its procedure |
| [Racks, sick servers and one dataset on separate hosts](racks-on-separate-hosts.md) | The same features across a real network |
| [The file rate on separate hosts](file-rate.md) | Small files at scale, and the procedure of those runs |
| [Starting 500 servers](starting-500-servers.md) | Retries whose cost grows with the number of servers |
| [Figures of version 0.7.0](figures-of-0.7.0.md) | Every run beside version 0.6.0 and the peers |
| [Cost of the fixes since 0.6.0](cost-of-the-fixes.md) | Runs on idle machines, and the causes |
| [Figures before version 0.7.0](figures-before-0.7.0.md) | The tables of versions 0.1.0 to 0.6.0 |
| [Cost of the fixes](cost-of-fixes.md) | What each release of fixes cost in speed |
| [The final comparison with version 0.1.0](final-comparison.md) | Every run of that comparison |
| [Earlier measurements](earlier-measurements.md) | Figures of earlier versions |
