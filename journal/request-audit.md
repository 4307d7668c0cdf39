# What servers accept from a key without the admin grant

Several bugs came from fields that the servers stored or trusted unchecked, and the [protocol fuzzer](fuzzing.md) had found none of them. A model therefore read the handler of each of the 24 methods that any key may call, field by field. A [property test](#the-property-test) now commits what it generates. Unless a test is named, a result comes from reading.

## Fixed

| Field | What a key could do | Now |
|---|---|---|
| `Extent.chunk_offset`, `cell_checksums`, with `ReportWrongCell` | Keep a segment on flash | [Damaged chunks drain](bug-wrong-segment-length.md) |
| `Extent.chunk_offset` | Commit one row any number of times. Each copy was replicated, and only one was admitted | In format 4 the extents of a segment cannot exceed its length. `ClientClaimsTest` |
| `Extent.cell_size` | Store 1 byte in cells of 256 KiB. The compactor then copied the row in every pass, and the shard refused the copy | It must be ceil(length / k), as in every released client. The compactor skips older rows of this kind. `ClientClaimsTest`, for the refusal only |
| `Extent.version` | It was cleared only in a write of several extents, and decides which rows the readers of a staged file keep | Always cleared. `ClientClaimsTest` |
| `WriteFile.checksum`, `identical_file_id`, `relocated_staged_id`; `OpenStagedFile`; `Mutation.request_serial`; `ListDeletedFiles`; `ResolveAtPrimary` | Learn or confirm a checksum without a read grant | [Concealed](bug-write-only-key-tests-guesses.md) |
| `WriteFile.open_duration_ns`, absent | Store into a closed proposal for 10 s | [Refused once the command has returned](bug-closed-proposal-accepts-file.md) |
| `WriteFile.draft_id`, `draft_kind` | Hold bytes outside every quota | [Counted](bug-drafts-escape-quota.md) |
| `Attributes.extended` | Make the response to 512 mutations exceed a frame, so that all of them reported an error although they were committed. A mount could do that by accident | Results beyond 8 MiB are `kUnavailable`, and their repetitions get the stored outcomes. `ClientClaimsTest` |
| `ExtendedAttribute.name` | Store a NUL byte, which splits the name in `listxattr` | Refused |
| `ReleaseSegment`, `RenewDrafts.ends_leases` | Commit any number of commands at the priority that is reserved for the site's own | They have the priority of users' deletions |
| `RenewDrafts.draft_ids` | Repeat one id 65,536 times, each with a scan of its extents and an operation | Each id counts once |
| `OpenSegment.excluded_server_ids` | Send millions, which were scanned for each chunk of each idle segment | At most 4,096 |
| `WriterActivity.*_stall_seconds` | Report a number that no duration can hold | At most a year |

## Already checked

| Request | Fields and their checks |
|---|---|
| `Mutate` | At most 4,096 mutations of 240 KiB. Unknown fields are discarded. Every path is normalized, lies in `dataset_path` and in this shard, and is checked against the grants. Server and admin operations, `restores_access` and `relocated_file_id` are refused. `client_id` is combined with the key. `expected_entries` are at most 8 and lie on the mutation's path |
| `WriteFile` | `size` is at most 1 TiB. Extents do not overlap in the file, and lie in a segment of this dataset, key and client. Drafts and parts belong to the key and the dataset. `min_change_count`, `creates_*`, `publishes`, `advances_version` and `is_incomplete` affect only the key's own file. `inode_number` is stored as sent, and no server depends on it |
| `Attributes`, `MakeSymlink`, `OpenStagedFile` | Permission bits only, 32 KiB after merging, a target of 4,096 bytes without NUL, a `writer_name` of 255 bytes. Owners and times are the writer's to choose |
| `Rename`, `MakeHardLink` | Write grants for both paths, a read grant if the target is readable, bounds on the paths below a directory, 1,000 links |
| `MakeDirectory`, `RemoveDirectory`, `DeleteFile`, `RestoreFile`, `FinishDataset`, `StageDataset`, `DiscardDraft` | The grant on the path; a beamline needs the admin grant |
| `OpenSegment`, `ExtendSegment`, `ReleaseSegment` | Lengths are clamped to the chunk, `is_relocation` counts only from servers, the capability is signed, and a release never raises the length. `continues_file` postpones a refusal only for rows; their commit is still refused |
| `AppendChunk`, `ReadChunk` | The capability covers segment, range, right and key. Appends are contiguous and checksummed, reads have at most 64 MiB, and `io_class` and `margin` count only from servers |
| `LookUp`, `GetLayout`, `ListDirectory`, `ReadEvents`, `ListDrafts`, `ListDeletedFiles`, `GetPendingEvents` | Paths are validated and checked. Ids are resolved to a path before the check. Cursors stay within the checked prefix. Pages, lists and waits are bounded. `move_sources` needs the admin grant |
| `RenewDrafts` | Only the key's drafts, and versions in datasets that it can read |
| `UpdateLocks` | Any grant in the dataset; only a write grant registers a holder or excludes others. The locks of a request and of a shard are bounded. The held locks are trusted, because locks are advisory |
| `ConfirmFileRange`, `ReportWrongCell` | The server reads the record and the cells itself. `confirmed_chunk_id` counts only from servers |
| `ResolveAtPrimary`, `GetPendingEventsAtPrimary`, `CheckDatasetCopy` | Paths are checked at North before the primary is asked with the servers' key. Waits are bounded |
| `GetStatus`, `GetClusterMap`, `ReportWriterActivity`, `FindShardLeaders`, `Ping` | Filtered by the grants, or without names |

## Still trusted

| Claim | Consequence | Why it stays |
|---|---|---|
| The checksums of a file and of its cells, and that its rows were appended | The file is unreadable, and its segment may never be repaired. Such files can [stop their own beamline](bug-unreadable-files-fill-backlog.md) | The shard never sees the bytes, and reading them back would double the traffic of every close |
| The number of entries, drafts and open segments, and the size of appends | A key can use much metadata, [most open segments](bug-open-segments-stop-ingest.md), or 4 KiB of flash for each appended byte | Quotas are documented in bytes of files, and full state directories refuse writes with an explicit error, so the number of entries breaks no promise. Admission measures flash itself |


## The property test

`RequestProperty` in `tests/simulation/request_fuzzing` runs two simulated sites. Five keys each run 400 operations, through one WAN cut and one restart: well-formed sequences, of which many requests get changed fields, and requests generated from the type of any method that they may call. Afterwards:

- No server has exited or set a store aside, and the replicas of each shard are at the same position.
- Files outside the keys' proposal are stored, replicate without an operator and are readable at both sites.
- Once the keys' unreadable files are recorded as lost, every dataset has the same digest at both sites.
- Flash drains, and fsck reports no error except a wrong file checksum or a segment with too few intact chunks.

Those two findings are the correct report of a file whose writer committed what it had not stored. No promise makes such a file readable: a read fails, and it holds back its own dataset. The test writes too little to exhaust the backlog or a device.

The 32 seeds take 2 to 4 s each, one in each process of `simulation_test`. `--gtest_random_seed=N` selects the seeds from 32 N on. The test found [a chunk that never drained](bug-short-unsealed-chunk-stays-on-flash.md), and detects the mutation `unknown-fields-enter-the-log`.
