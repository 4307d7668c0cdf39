# One key's unreadable files filled the backlog

Suspected in [the audit of requests](request-audit.md), and reproduced by a model. A key committed extents whose rows it never appended. North cannot copy them, so they stay in the backlog until `admin record-lost` or a purge, and at `backlog_limit` every beamline was refused. The key sent no file data. A quota does not bound it if it has the delete grant, because a deleted file leaves the quota and stays in the backlog.

**Cause.** The shard never sees the bytes, and admission had one backlog for the site.

**Fix.** North reports, by beamline, the backlog of the datasets that a data loss or a wrong checksum holds back. The primary's manager leaves it out of the backlog's level, and applies `backlog_limit` to its sum separately: at the limit, it refuses the beamlines that have at least an equal share of it. The whole backlog is then at its limit too and is not being cleared, so no file is refused that was accepted before. What a full North or a WAN cut holds back counts as before.

| Rejected | Obstacle |
|---|---|
| Ask the chunk servers for their lengths at each commit | A round trip for every close, and one file with a wrong checksum still keeps every later file of its dataset in the backlog |
| Record such a file as lost automatically | A site cannot tell it from a file whose devices will return |
| Use the list of held-back datasets | It is truncated |

**Cost.** While unreadable files hold datasets back, the backlog can exceed `backlog_limit` by their part, and the other proposals of a refused beamline are refused too. North reports within about 4 s, and only while the sites are in contact: until then, and at a manager that was elected during a WAN cut, the files count for all beamlines.

**A bug of this fix.** `status` said that admission was open while a beamline was refused, because it looked only at the tiers' levels. An independent test of the fix, by a model that wrote none of it, found that. The state is now `refusing`, with the cause `unreadable_backlog`. The first plan reused the cause `backlog`, but `statfs` on the mount would then have shown no available space to the beamlines that may still write. The message names no beamline, since every key can read it.

**Tests.** `tests/regressions/test_status_is_open_at_unreadable_backlog_limit.py`; `tests/regressions/test_unreadable_files_of_one_key_fill_backlog.py`; `AdmissionControllerTest`.
