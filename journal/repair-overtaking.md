# Urgent repairs overtake running ones

## Problem

The scheduler started repairs in margin order, and each disk served them in margin order. Yet when three disks of a
10+4 site were blanked, 17 of 130 chunks finished while a more damaged segment had got nothing back. The failures reach
the manager some hundred milliseconds apart, so repairs of margins 3 and 2 already run when margin 1 appears. A disk
orders only what is in its own queue, and a repair of margin 1 waits for the slowest of ten disks. Less urgent repairs
also started as soon as the urgent ones had all started.

Separately, a new manager repeated 222 running repairs in a campus run, and a repair whose margin fell started again
from its first byte.

## Options

| Option | Verdict |
|---|---|
| Cancel less urgent repairs | Loses up to 256 MiB of work each. Not built |
| Delay only their commits | Gives the order, but frees no disk, network or core for the urgent ones. Not built |
| Suspend them before their next read, write or seal | Chosen |

The manager tells every server the lowest margin that waits or runs, and starts nothing above it. The suspension is a
lease of three failure timeouts, so a dead manager suspends nothing. One repair has precedence for a minute at most, and
loses it with its third failure in a row: otherwise one undecodable segment would stop the rebuild of the site.

The price is idle disks during the last repairs of each margin. `tests/rebuild_model` drives the scheduler without the
coordinator and the workers, so its figures do not include that time.

Adoption needs no new record or listing. The segment table already names the server of the attempt that may commit, so
the new manager sends its request there, and the worker attaches it to the running attempt. A stale name only chooses
the destination of a new attempt. The same request with a lower margin raises the priority in place, and the reads of
the current slice are issued again, because queued reads keep their priority. The manager does not know which sources an
adopted attempt reads, so it charges the load to those that it would have chosen.
