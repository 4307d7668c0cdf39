# Copies that are complete, or say that they are not

## Problem

With the WAN cut and one of three files at North, `get -r`, `verify` and `manifest export` exited with 0 there, and the manifest then confirmed the partial copy. `follow --output-directory` applied no deletions, so a retake left frames of two series. Both commands skipped a local file of equal size and CRC, which every pair of equally long files that end in their own CRC has. Of the 19 cluster tests written for this entry and [the next](recovering-after-site-loss.md), 16 fail on 0.1.0; the other three are retakes by rename, which worked.

## Is the tree complete?

| Option | Result |
|---|---|
| List and read the missing part at the primary | Needs a second way to list through a gateway, and `verify` would no longer describe one site. It does nothing for a cut or a lost primary. Not built |
| `wait --remote-safe` before the walk | Fails for a finished dataset during a cut, and gives no state for each dataset, which a manifest needs. Not built |
| Compare each dataset's last sequence number with the primary's, just before listing it | Chosen. A dataset that North does not know shows as a missing event of its parent |

The check waits up to 3 s for the missing events, or `get -r` of a dataset that is being written would hardly ever succeed. After the first incomplete dataset it stops waiting, and after the first timeout it stops asking, so a cut costs one timeout and not one for each dataset.

During a cut a dataset counts as complete if its [names are sealed](remote-safe.md#absent-names) and it has no restorable file.

A manifest records the answer, because a pipeline may ignore the exit status of the export.

## Is the local file the stored file?

| Option | Result |
|---|---|
| Size and checksum | Wrong, as above |
| Also the modification time | `put` keeps the source's time, which two series can share |
| A database in the output directory | The copy would no longer equal the dataset |
| Dataset, file id and creation time in an extended attribute, and the checksum against local changes | Chosen. Without the attribute the file is downloaded again |

## Deletions in follow

A deletion is a rename to nowhere in the log of [resumable transfers](resumable-transfers.md), so a repeated run skips the files that a later event deleted. Three cases needed more, all found by reasoning:

- A run that dies between a directory's rename and its checkpoint would, with `--from`, rebuild a part of the old directory and move it over the whole one. The checkpoint is now stored as pending first, and the next run completes that event before any other.
- `--from` can pass over deletions. A checkpoint is now stored at the first event, and renames and deletions after it are always applied.
- A trimmed history no longer has the deletions. Moving the whole directory aside was rejected, because it may be a home directory. Files with the attribute are set aside, and anything else stops the command. The whole case takes 123 s on a cluster, because `history_retention` is at least a minute; it passed once, and the suite tests only the directory operation.

Superseded files stay inside the output directory, because its parent may be read-only or on another file system.

A restored symbolic link stopped `follow`: the code expected a target in the restore event, which has none. It now reads the link's own event.

## Cost

One site with 7 servers and 2+3, 0.1.0 and this version alternately, on a machine with a load average near 100.

| Command | 0.1.0, ms | Now, ms |
|---|---|---|
| `ls` of 2,000 datasets, which now also computes `remote_safe` for each | 82, 51, 44 | 276, 316, 318 |
| `manifest export` of 2,000 datasets | 3,836, 1,123, 1,078 | 1,911, 1,811, 1,976 |
| `get -r` of 10,000 files of 2 kB | 3,736, 7,303, 9,160 | 7,349, 8,743, 9,684 |
| The same again, all skipped | 219, 198, 187 | 304, 212, 231 |

The load hides the cost of the attribute in the third row. At North each dataset also costs a WAN round trip, which was not measured.

`ls` read each dataset's state with a call of its own. It now asks each shard once for a page. With 2,000 datasets in one directory, on 2 x 7 servers at a load average near 80, three clients ran alternately against the same servers, and the last two printed the same lines:

| Client | Four runs, ms |
|---|---|
| 0.1.0, which shows no state and a wrong `remote_safe` | 66, 54, 67, 38 |
| A call for each dataset | 636, 455, 484, 449 |
| A call for each shard | 149, 191, 105, 108 |

The rest is two further rounds of calls for each page, and three reads of the store for each dataset. Keeping the parent's record across the paths of a request saved a fourth read; the load hid its gain.
