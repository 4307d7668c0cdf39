"""North skips the bytes of an unreadable file of a removed dataset. The primary is then rolled back to an intact copy.

The waiver is not an event, so the histories agree and the rollback is not detected. The restored file becomes
remote-safe, although North has no bytes of it. With --control the file is not damaged, so no copy is waived.
"""

import os

from cell_damage import overwrite_data_cells
from local_cluster import copy_sparse
from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    format_result,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
PATH = f"{DATASET}/frame"


def test_rollback_forgets_waived_copy():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, scratch_directory):
        cluster.run_command("mkdir", "-p", DATASET)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(PATH, content)
        cluster.run_command("rm", "-r", DATASET)
        cluster.kill_site("primary")
        copy_sparse(cluster.directory / "primary", scratch_directory / "snapshot")
        cluster.start_cluster()
        if not IS_CONTROL:
            overwrite_data_cells(cluster, [content])
        cluster.heal_wan()
        wait_until_remote_safe(cluster)

        cluster.kill_site("primary")
        (cluster.directory / "primary").rename(scratch_directory / "damaged")
        (scratch_directory / "snapshot").rename(cluster.directory / "primary")
        cluster.start_cluster()
        wait_until_remote_safe(cluster)
        cluster.run_command("restore", "-r", DATASET)
        if cluster.get_bytes(PATH) != content:
            raise RuntimeError(f"{PATH} has other bytes at the primary")
        wait = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 20)
        is_remote_safe = cluster.run_json_command("stat", PATH)["remote_safe"]
        lose_primary(cluster)
        read = try_command(cluster, "get", PATH, "-", site="north")
        require_promise(
            not is_remote_safe or read.stdout == content,
            "a remote-safe file is readable at the promoted site",
            f"wait has {format_result(wait)}; remote_safe={is_remote_safe}; get at North has exit status "
            f"{read.returncode}: {read.stderr.decode()}",
        )
