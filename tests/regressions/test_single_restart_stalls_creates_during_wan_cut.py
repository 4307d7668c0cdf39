"""During a WAN outage, the restart of one server stalls creates on the mount for up to 15 s.

The primary has had a power loss earlier in the outage, so North has not compared its shards. The operator's
confirmation of its history must outlast the restart of each server.
With --control the power loss precedes the WAN cut.
"""

import itertools
import time

from local_mount import open_mount
from two_site_scenarios import open_cluster, wait_for_contact, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"
MAX_STALL_S = 5


def test_single_restart_stalls_creates_during_wan_cut():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(f"{DATASET_PATH}/first", b"frame")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        if not IS_CONTROL:
            cluster.cut_wan()
        cluster.kill_site("primary")
        cluster.start_cluster()
        cluster.cut_wan()
        with open_mount(cluster) as mount:
            restart = cluster.start_command("admin", "restart")
            durations_s = []
            for index in itertools.takewhile(lambda _: restart.poll() is None, itertools.count()):
                start_time = time.monotonic()
                mount.get_path(f"{DATASET_PATH}/frame{index}").write_bytes(b"frame")
                durations_s.append(round(time.monotonic() - start_time, 2))
                time.sleep(0.05)
            assert restart.returncode == 0
        require_promise(
            max(durations_s) < MAX_STALL_S,
            f"each file is written within {MAX_STALL_S} s during `admin restart`",
            f"{len(durations_s)} files; the longest durations in seconds: {sorted(durations_s)[-4:]}",
        )
