"""`admin rejoin` cannot copy 16 files of 16 MB over a WAN of 25 MB/s, which is the rate of the campus profile.

The code is 10+4. With --control the WAN has no limit.
"""

import os
import time

from two_site_scenarios import (
    SMALL_DEVICES,
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 16
FILE_SIZE = 16_000_000
REJOIN_TIMEOUT_S = 150
CODE_10_4_SITES = ("--servers", 16, "--code", "10+4", "--disks-per-server", 1, "--shards", 4)


def test_rejoin_fails_on_limited_wan():
    wan_options = () if IS_CONTROL else ("--wan-rate", "25MB/s")
    options = ("--failure-timeout", "500ms", *wan_options)
    with open_cluster(*options, base_options=CODE_10_4_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/seed/f", b"seed")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        for index in range(FILE_COUNT):
            cluster.put_bytes(f"/b/p/scan/frame{index:02}", os.urandom(FILE_SIZE))
        lose_primary(cluster)
        restart_lost_primary(cluster)
        start_time = time.monotonic()
        rejoin = try_command(
            cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", REJOIN_TIMEOUT_S, timeout_s=200
        )
        duration_s = time.monotonic() - start_time
        merged_count = len(list_entries(cluster, "north", "/b/p/scan"))
        got = f"{merged_count} files merged after {duration_s:.0f} s; {format_result(rejoin)}".replace("\n", " | ")
        expected = f"{FILE_COUNT} files merged within {REJOIN_TIMEOUT_S} s (their cells need 15 s at 25 MB/s)"
        require_promise(rejoin.returncode == 0 and merged_count == FILE_COUNT, expected, got)
