"""A beamline at its quota accepts any number of staged hard links, each of which North stores as a file.

--control: the quota is the proposal's.
"""

import contextlib
import os
import random
import time

from local_mount import open_mount
from two_site_scenarios import list_entries, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


def test_hard_links_exceed_beamline_quota():
    with open_cluster("--failure-timeout", "500ms") as (cluster, _), open_mount(cluster) as mount:
        cluster.run_command("stage", "/b/p/analysis")
        cluster.put_bytes("/b/p/analysis/result", random.randbytes(2_000_000))
        if IS_CONTROL:
            cluster.run_command("admin", "proposal", "quota", "/b/p", "1MB")
        else:
            with cluster.get_site_config().open("a") as config:
                config.write('\n[[beamlines]]\nname = "b"\nquota = "1MB"\n')
            cluster.reload_and_wait()
        time.sleep(15)
        assert try_command(cluster, "put", "-", "/b/p/analysis/new", stdin=b"x").returncode == 5
        directory = mount.get_path("/b/p/analysis")
        for index in range(20):
            with contextlib.suppress(OSError):
                os.link(directory / "result", directory / f"link{index}")
        cluster.run_command("finish", "/b/p/analysis")
        wait_until_remote_safe(cluster)
        size_bytes = sum(entry["size"] for entry in list_entries(cluster, "north").values() if entry["type"] == "file")
        require_promise(
            size_bytes == 2_000_000, "new files are refused at the quota of 1 MB", f"North has {size_bytes} bytes"
        )
