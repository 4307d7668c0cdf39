"""`admin export-unreplicated` exits with 0 without the synced bytes of a file that was open at the loss of the site.

The draft appears below `.recovered/` only about 60 s after the fenced site has started.
With --control the export runs after that.
"""

import contextlib
import os
import time

from local_mount import open_mount
from operator_scenarios import describe_result
from two_site_scenarios import lose_primary, open_cluster, restart_lost_primary, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


def test_export_omits_synced_draft():
    with open_cluster() as (cluster, output_directory):
        cluster.put_bytes("/mx/p1/scan/frame", b"frame")
        wait_until_remote_safe(cluster)
        content = os.urandom(100_000)
        with open_mount(cluster) as mount:
            descriptor = os.open(mount.get_path("/mx/p1/scan/stream"), os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, content)
            os.fsync(descriptor)
            mount.process.kill()
            with contextlib.suppress(OSError):
                os.close(descriptor)
        cluster.cut_wan()
        lose_primary(cluster)
        restart_lost_primary(cluster)
        time.sleep(75 if IS_CONTROL else 0)
        export = try_command(cluster, "admin", "export-unreplicated", output_directory)
        contents = [path.read_bytes() for path in output_directory.rglob("*") if path.is_file()]
        require_promise(
            content in contents or export.returncode != 0 or export.stderr,
            "the synced bytes are exported, or the command reports the open file",
            f"file_count={len(contents)}, {describe_result(export)}",
        )
