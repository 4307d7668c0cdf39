# One key's unreadable files fill the backlog (open)

Suspected in [the audit of requests](request-audit.md), and reproduced by a model. A key commits extents whose rows it never appended. North cannot copy them, so they stay in the backlog until `admin record-lost` or a purge, and at `backlog_limit` every beamline is refused. The key sends no file data. A quota does not bound it if it has the delete grant, because a deleted file leaves the quota and stays in the backlog.

**Cause.** The shard never sees the bytes, and admission has one backlog for the site.

**Options,** none of which was implemented:

| Option | Obstacle |
|---|---|
| Ask the chunk servers for their lengths at each commit | A round trip for every close, and one file with a wrong checksum still keeps every later file of its dataset in the backlog |
| Record such a file as lost automatically | A site cannot tell it from a file whose devices will return |
| Leave held-back datasets out of the backlog's level, and refuse only their proposals | The most promising. The primary gets a truncated list of them, without sizes, and with the cause as text. Those that a full North holds back must still count |

**Test.** `tests/regressions/test_unreadable_files_of_one_key_fill_backlog.py`, an expected failure.
