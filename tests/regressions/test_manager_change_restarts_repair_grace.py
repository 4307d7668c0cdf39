"""Each new manager starts `repair_grace` again, so a dead server's chunks are never rebuilt.

One server stays down for 4 times `repair_grace`. Meanwhile the manager's server is paused for 3 s once in every 12 s,
which makes another server the manager. With --control a server that is not the manager is paused instead.
The site has 16 servers at 10+4, so that a segment keeps margin 2 during a pause.
"""

import time

from local_cluster import kill_servers, pause_servers
from partition_scenarios import open_cluster, store_files
from site_checks import wait_until_protected
from verdict import IS_CONTROL, require_promise

REPAIR_GRACE_S = 30


def test_manager_change_restarts_repair_grace():
    options = ("--sites", 1, "--disks-per-server", 1, "--servers", 16, "--code", "10+4", "--shards", 2)
    options += ("--flash-size", "32MiB", "--disk-size", "128MiB")
    with open_cluster(*options, "--repair-grace", f"{REPAIR_GRACE_S}s") as cluster:
        (path,) = store_files(cluster, "frame", 1)
        time.sleep(7)
        cluster.wait_until_settled()
        manager_name = wait_until_protected(cluster)["manager"]
        chunks = cluster.run_json_lines_command("admin", "locate", path)[0]["chunks"]
        victim = cluster.get_server(max(chunk["server"] for chunk in chunks if chunk["server"] != manager_name))
        kill_servers([victim])
        start_time = time.monotonic()
        manager_names = []
        while (elapsed_s := time.monotonic() - start_time) < 4 * REPAIR_GRACE_S:
            time.sleep(9)
            chunks = cluster.run_json_lines_command("admin", "locate", path)[0]["chunks"]
            if victim.name not in {chunk["server"] for chunk in chunks}:
                require_promise(True, f"a rebuild after {REPAIR_GRACE_S} s", f"rebuilt within {elapsed_s + 9:.0f} s")
                return
            manager_names.append(cluster.get_status()["manager"])
            others = [s for s in cluster.get_servers() if s.name not in (manager_names[-1], victim.name)]
            with pause_servers([others[-1] if IS_CONTROL else cluster.get_server(manager_names[-1])]):
                time.sleep(3)
        got = (
            f"{len(cluster.list_repair_starts())} repairs started in {elapsed_s:.0f} s, under"
            f" {len(manager_names)} managers"
        )
        require_promise(False, f"a rebuild after {REPAIR_GRACE_S} s", got)
