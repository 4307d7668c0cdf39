"""When `admin rejoin` returns, the new primary calls files remote-safe that the new replica has just discarded.

The WAN fails at that moment, and then the new primary is lost. The sites have exchanged their roles twice before, as
after any earlier failback. With --control the WAN fails 10 s later.
"""

import os
import signal
import time

from two_site_scenarios import (
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    update_role_settings,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise


def test_remote_safe_files_missing_after_rejoin():
    with open_cluster() as (cluster, _):
        files = {"/b/p/interrupted/common": os.urandom(100_000), "/b/p/idle/common": os.urandom(100_000)}
        for path, content in files.items():
            cluster.put_bytes(path, content)
        wait_until_remote_safe(cluster)
        for old_site, new_site in (("primary", "north"), ("north", "primary")):
            cluster.run_command("admin", "switch-roles", new_site, "--yes", site=old_site)
            update_role_settings(cluster, new_site, old_site)
        cluster.cut_wan()
        for path in ("/b/p/interrupted/late", "/b/p/new/late"):
            cluster.put_bytes(path, b"late")
        lose_primary(cluster)
        restart_lost_primary(cluster)

        emulator_pid = int((cluster.directory / "wan" / "emulator.pid").read_text().split()[0])
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        if IS_CONTROL:
            time.sleep(10)
        os.kill(emulator_pid, signal.SIGKILL)
        time.sleep(10)
        safe_paths = [
            path
            for path in files
            if try_command(cluster, "wait", path, "--remote-safe", "--timeout", 0, site="north").returncode == 0
        ]
        lose_primary(cluster, old_site="north", new_site="primary")

        unreadable_paths = [path for path in safe_paths if try_command(cluster, "get", path, "-").stdout != files[path]]
        unlisted_paths = sorted(set(safe_paths) - list_entries(cluster, "primary").keys())
        got = (
            f"remote-safe={safe_paths}; after the promotion unreadable={unreadable_paths}, not in ls"
            f" -r={unlisted_paths}"
        )
        require_promise(
            not unreadable_paths and not unlisted_paths, "every remote-safe file is listed and readable", got
        )
