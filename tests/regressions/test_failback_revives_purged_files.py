"""North skips purged files, and is promoted before their purge events replicate. The rejoined site reuses their bytes.
After the switch back it serves them and calls them remote-safe, and North copies them until it is full.

With --control the purge events replicate before the primary fails.
"""

import os
import random

from test_rejoin_fills_promoted_site_with_purged_files import (
    DATASET,
    FRAME_BYTES,
    PURGED_PATHS,
    open_cluster_after_promotion,
    purge_frames,
)
from two_site_scenarios import (
    format_result,
    restart_lost_primary,
    try_command,
    update_role_settings,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise


def test_failback_revives_purged_files():
    with open_cluster_after_promotion() as cluster:
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        update_role_settings(cluster, "north", "primary")
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        cluster.run_command("admin", "switch-roles", "primary", "--yes", "--timeout", 60, site="north")
        cluster.cut_wan()
        for path in (PURGED_PATHS[0], PURGED_PATHS[-1]):
            wait = try_command(cluster, "wait", path, "--remote-safe", "--timeout", 1)
            require_promise(wait.returncode != 0, f"{path} is not remote-safe", format_result(wait))
        cluster.heal_wan()
        cluster.put_bytes("/tomo/p/new/frame", random.randbytes(FRAME_BYTES))
        cluster.run_command("wait", "/tomo/p/new/frame", "--remote-safe", "--timeout", 60)
        readable_paths = [
            path for path in PURGED_PATHS if try_command(cluster, "get", path, os.devnull).returncode == 0
        ]
        require_promise(not readable_paths, "the primary has no purged file that North could copy", readable_paths)
        assert cluster.get_bytes(f"{DATASET}/marker") == b"marker"
        assert len(cluster.get_bytes(f"{DATASET}/kept")) == 6 * FRAME_BYTES
        if not IS_CONTROL:
            purge_frames(cluster)  # A rejoin repeats no deletion, so the names are those of lost files.
        wait_until_remote_safe(cluster)
