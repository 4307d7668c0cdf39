"""A lost segment is never restored from the other site if one of its chunks is on a dead server.

At 4+3, three chunks of a remote-safe file are damaged, and the server of a fourth dies and is evacuated, as the runbook
"Dead server" says. --control: the fourth chunk is damaged
too, and the server that dies holds none of the four.
"""

import random
import time

from cell_damage import overwrite_stored_bytes
from local_cluster import kill_servers
from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    format_result,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/scan/frame"


def test_dead_server_prevents_restore_from_peer():
    with open_cluster("--repair-grace", "5s", base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        content = random.randbytes(400_000)
        cluster.put_bytes(PATH, content)
        wait_until_remote_safe(cluster)
        cluster.wait_until_drained()
        server_name = cluster.run_json_lines_command("admin", "locate", PATH)[0]["chunks"][-1]["server"]
        overwrite_stored_bytes(cluster, content, range(1000, len(content), 100_000)[: 4 if IS_CONTROL else 3])
        kill_servers([cluster.get_server(server_name)])
        try_command(cluster, "verify", PATH)
        time.sleep(3)
        cluster.run_command("admin", "server", "evacuate", server_name)
        deadline = time.monotonic() + 35
        while (result := try_command(cluster, "get", "--no-redirect", PATH, "-")).stdout != content:
            if time.monotonic() > deadline:
                break
            time.sleep(1)
        is_intact, result.stdout = result.stdout == content, b""
        lost_files = cluster.run_command("admin", "lost-files").stdout
        chunks = cluster.run_command("admin", "locate", PATH).stdout.decode()
        is_remote_safe = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 0).returncode == 0
        require_promise(
            is_intact,
            "the primary restores the file within 35 s",
            f"get: {format_result(result)}; lost-files: {lost_files}; remote_safe={is_remote_safe}\n{chunks}",
        )
