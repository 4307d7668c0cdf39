"""North skips more than 4,096 purged files of a dataset, and is promoted. After the rejoin and the switch back, neither
site has their bytes. North drops only 4,096 from its missing files, so the next switch waits without a backlog.

With --control the dataset has 140 purged files.
"""

import os
import random

from local_cluster import wait_until
from test_rejoin_fills_promoted_site_with_purged_files import (
    DATASET,
    DEVICES,
    FRAME_BYTES,
    NORTH_DISK_BYTES,
    PURGED_PATHS,
    purge_frames,
)
from two_site_scenarios import (
    CODE_4_3_SITES,
    erase_site,
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    update_role_settings,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise


def test_many_lost_files_block_second_switch():
    with open_cluster("--wan-rate", "10MB/s", base_options=CODE_4_3_SITES + DEVICES) as (cluster, scratch_directory):
        cluster.kill_site("north")
        erase_site(cluster, "north")
        for server in cluster.get_servers("north"):
            os.truncate(server.capacity_devices[0], NORTH_DISK_BYTES)
        cluster.start_cluster()
        cluster.put_bytes(f"{DATASET}/first", b"first")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        for index in range(100 if IS_CONTROL else 4200):
            (scratch_directory / str(index)).write_bytes(random.randbytes(100))
        cluster.run_command("put", *scratch_directory.iterdir(), f"{DATASET}/small/")
        for path in PURGED_PATHS:
            cluster.put_bytes(path, random.randbytes(FRAME_BYTES))
        cluster.put_bytes(f"{DATASET}/marker", b"marker")
        cluster.put_bytes(f"{DATASET}/kept", random.randbytes(6 * FRAME_BYTES))
        cluster.run_command("rm", "-r", f"{DATASET}/small")
        purge_frames(cluster)
        cluster.heal_wan()
        wait_until(lambda: f"{DATASET}/marker" in list_entries(cluster, "north"), "the marker replicates", 90)
        lose_primary(cluster)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 100)
        update_role_settings(cluster, "north", "primary")
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        cluster.run_command("admin", "switch-roles", "primary", "--yes", "--timeout", 60, site="north")
        update_role_settings(cluster, "primary", "north")
        cluster.put_bytes(f"{DATASET}/last", b"last")
        wait_until_remote_safe(cluster, path=f"{DATASET}/last")
        switch = try_command(cluster, "admin", "switch-roles", "north", "--yes", "--timeout", 60)
        backlog_event_count = cluster.get_status()["backlog_event_count"]
        require_promise(switch.returncode == 0, "the switch ends", f"{backlog_event_count=}; {format_result(switch)}")
