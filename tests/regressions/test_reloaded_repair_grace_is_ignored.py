"""`admin reload` reports a new repair_grace as applied, but the running manager keeps rebuilding by the old one.

With --control the site starts with the short repair_grace.
"""

import contextlib
import os
import signal
import time

from operator_scenarios import SMALL_SITE, list_server_names, open_cluster, require_success, run_client, stop_server
from verdict import IS_CONTROL, require_promise

SHORT_GRACE = "2s"
REBUILD_TIMEOUT_S = 45


def test_reloaded_repair_grace_is_ignored():
    with open_cluster(*SMALL_SITE, "--sites", 1, "--repair-grace", SHORT_GRACE if IS_CONTROL else "1h") as cluster:
        for index in range(16):
            cluster.put_bytes(f"/mx/p/d{index}/f", os.urandom(100_000))
        cluster.wait_until_drained()
        cluster.replace_setting("primary", "repair_grace", SHORT_GRACE)
        if IS_CONTROL:
            require_success(run_client(cluster, "admin", "reload"))
        else:
            cluster.reload_and_wait()
        time.sleep(4)
        processes = cluster.run_json_lines_command("admin", "processes")
        print("servers that need a restart:", [entry["server"] for entry in processes if entry["changed_inputs"]])
        manager = cluster.get_status()["manager"]
        victim = next(name for name in reversed(list_server_names(cluster)) if name != manager)
        stop_server(cluster, victim, signal.SIGKILL)
        cluster.wait_for_status(lambda status: status["servers_up"] == 7, "the server is down", timeout_s=30)
        with contextlib.suppress(TimeoutError):
            cluster.wait_for_status(
                lambda status: status["degraded_segment_count"] == 0,
                "the rebuild has ended",
                timeout_s=REBUILD_TIMEOUT_S,
            )
        status = cluster.get_status()
        print(run_client(cluster, "status").stdout.decode())
        require_promise(
            not (status["degraded_segment_count"] > 0),
            f"with repair_grace={SHORT_GRACE} a dead server's chunks are rebuilt within {REBUILD_TIMEOUT_S} s",
            f"degraded_segment_count={status['degraded_segment_count']}, "
            f"started repairs={len(cluster.list_repair_starts())}",
        )
