"""A North that is being filled knows that a name is outdated and refuses it. After a promotion it serves the old bytes.

With --control the fill ends before the promotion.
"""

import os
import time

from local_cluster import kill_servers, wait_until
from two_site_scenarios import (
    erase_site,
    format_result,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/d/calibration"
OLD_CONTENT = b"deleted calibration"
NEW_CONTENT = b"current calibration"


def test_promotion_serves_outdated_bytes():
    with open_cluster("--wan-rate", "2MB/s") as (cluster, _):
        cluster.put_bytes(PATH, OLD_CONTENT)
        cluster.put_bytes("/b/p/d/volume", os.urandom(40_000_000))
        cluster.run_command("rm", PATH)
        wait_until_remote_safe(cluster, timeout_s=90)
        cluster.put_bytes(PATH, NEW_CONTENT)
        wait_until_remote_safe(cluster)
        kill_servers(cluster.get_servers("north"))
        time.sleep(1)
        erase_site(cluster, "north")
        cluster.start_cluster()

        def read_at_north():
            return try_command(cluster, "get", "--no-redirect", PATH, "-", site="north")

        if IS_CONTROL:
            wait_until(lambda: read_at_north().stdout == NEW_CONTENT, "North is filled", timeout_s=90)
        else:
            deadline = time.monotonic() + 10
            while b"it has 1" not in read_at_north().stderr and time.monotonic() < deadline:
                time.sleep(0.1)
        print("before the promotion:", format_result(read_at_north()))
        print(lose_primary(cluster))
        read = read_at_north()
        require_promise(read.stdout != OLD_CONTENT, f"{NEW_CONTENT!r} or exit status 4", format_result(read))
