# Device names that change

## Problem

The kernel assigns `/dev/sdX` in the order of discovery. With loop devices behind symbolic links, a listed name that had passed to a mounted disk stopped the server. A blank disk under such a name would have been formatted, since that was how a disk was replaced. `cluster generate` also took the sizes of the test profile for real devices, which fixed a chunk size of 64 MiB for good.

## Which blank device may be formatted

| Option | Verdict |
|---|---|
| Only while the server runs, never at its start | Rejected. A disk that is plugged in later can take the name of one that has dropped out |
| Only under `/dev/disk/by-*` | Rejected. It guesses from the spelling of a path, and `by-path` changes with the PCI numbering |
| Files always; block devices at the first start, on a host whose devices are all blank, or on an operator's command | Chosen. The kernel never renames a file, and replacing a drive costs one command |

The permission of `admin device replace` is in memory and covers one formatting, so it ends with the reboot that could change the names.

## Foreign devices at the start

A busy or foreign device is merely failed if the server finds one of its own. If it finds none, it still refuses to start: that is a second process of the same server, or a wrong configuration. The superblock decides the tier, because SATA flash and disks share the `sdX` names. The server never opens a path that is not listed, so a device that has moved to an unlisted name stays failed.

## Sizes

`cluster generate` runs on one machine for all hosts, where the listed paths name other drives or none. It therefore requires the sizes and opens nothing.
