# The promise check accepted answers that the manual forbids

Found by reading the check against the promises. Several rules had been widened after reports that were taken for the check's own mistakes.

| It accepted | Rule now |
|---|---|
| Any bytes from a read that overlapped a write on the writer's mount | Each byte is the written one, or a zero in the writer's hole. The size is one that the file had, and a byte in the hole implies the final size. A stage provokes such reads |
| Every refusal and error at North from before a rejoin until `wait /` returned, and errors at North during a switch | Only refusals (exit status 4, S3's 503) of names that are not remote-safe, until the command returns |
| Exit status 4 at the primary for a name that was bound again | Only during an outage |
| No probe at a promoted site in a dataset with an attempted `finish` | It must refuse an absent name unless it has that finish, and a restorable file in any case. After `finish` there, the name must be not found |
| Errors of `verify` for staged files | `verify` must succeed |
| "Not found" from `restore` at any time | Only once the site's `retention` has passed since the deletion began |
| A skip in CI without rclone, `mount.fuse3`, `/dev/fuse` or root | The test fails |

It now also checks repair order, grants, quotas and closed proposals, and has the options `--storage`, `--rollback` and `--upgrade-faults` ([stages](promise-check.md#the-stages)). CI runs none of the three.

**Wrong guesses.** The first rule for a promoted site demanded a refusal of every absent name in a finished dataset with a restorable file. The site refuses only the restorable paths, as [sealed names](../docs/metadata.md#sealed-names) describes; its "not found" for the others is true. The first round with full state directories ran `cluster up` before it freed them, which waits for their etcd members.

**Still excused.** During a WAN cut or an outage of the primary, any error at North for a name that is not remote-safe. During a switch, any failed write. S3's 503 counts as a refusal whatever its cause. The tests of loop devices still skip if none can be created.

**Tests.** `tests/cluster/test_promise_check.py` violates each new rule with a hand-made history.

**Runs.** Each once, with the programs of 396fe1e; none with later ones. The last three had files of at most 500 kB, half the flash and a backlog limit of 100 MiB.

| Run | Operations | Violations |
|---|---|---|
| Seed 1, with the first wrong guess | 5,414 | 16, all of that rule |
| Seed 1, as in CI | Not recorded | 0 |
| `--rollback`, seed 2 | 7,822 | 0 |
| `--storage`, seed 4, with the second wrong guess | 5,677 | 1, of that round |
| `--storage`, seed 4 | 11,479 | 0 |
| `--failback`, seed 5 | 8,509 | 0 |
| `--upgrade-from` 0.1.0 with `--upgrade-faults`, seed 6 | 40,380 | 0 |
| `--failback`, seed 7 | 14,867 | 0 |

With seed 4, seven reads found their file open, and at least five of them were partial.
