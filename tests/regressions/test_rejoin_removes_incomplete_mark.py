"""`admin rejoin` stores the truncated file of an interrupted writer under its own name, without the `incomplete` mark.

With --control the writer closes the whole file before the site is lost.
"""

import contextlib
import os

from local_mount import open_mount
from two_site_scenarios import list_entries, lose_primary, open_cluster, restart_lost_primary, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/analysis/volume.h5"
CONTENT = os.urandom(200_000)


def test_rejoin_removes_incomplete_mark():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/raw/f", b"raw")
        wait_until_remote_safe(cluster)
        cluster.run_command("stage", "/b/p/analysis")
        with open_mount(cluster) as mount:
            descriptor = os.open(mount.get_path(PATH), os.O_CREAT | os.O_WRONLY, 0o644)
            os.write(descriptor, CONTENT if IS_CONTROL else CONTENT[: len(CONTENT) // 2])
            os.fsync(descriptor)
            if not IS_CONTROL:
                mount.process.kill()
            with contextlib.suppress(OSError):
                os.close(descriptor)
        lose_primary(cluster)
        restart_lost_primary(cluster)
        report = cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 120).stdout.decode()
        print(report)
        (entry,) = [entry for entry in list_entries(cluster, "north").values() if "volume.h5" in entry["path"]]
        is_marked = entry.get("incomplete", False) or "incomplete" in entry["path"] or ".recovered" in entry["path"]
        got = f"{entry['path']} has {entry['size']} of {len(CONTENT)} bytes, is_marked={is_marked}"
        is_promise_kept = entry["size"] == len(CONTENT) or is_marked or "incomplete" in report
        require_promise(is_promise_kept, "a truncated file is marked incomplete, or reported as such", got)
