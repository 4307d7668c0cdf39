"""During a WAN cut, closes of deleted names hold all of a client's requests to a shard, and delay its other closes.

Each waits three failure timeouts for North. With --control another client makes the other close.
"""

import concurrent.futures
import time

from client_scenarios import LibraryClient
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

FAILURE_TIMEOUT_S = 3
VACATED_PATHS = [f"/mx/p1/scan/frame{index}" for index in range(6)]


def test_waits_for_vacated_names_delay_other_closes():
    with open_cluster("--failure-timeout", f"{FAILURE_TIMEOUT_S}s") as (cluster, _):
        client = LibraryClient(cluster.get_client_config())
        for path in VACATED_PATHS:
            client.put_bytes(path, b"old bytes")
        cluster.cut_wan()
        cluster.run_command("rm", *VACATED_PATHS)
        other_client = LibraryClient(cluster.get_client_config()) if IS_CONTROL else client
        with concurrent.futures.ThreadPoolExecutor(len(VACATED_PATHS)) as pool:
            for path in VACATED_PATHS:
                pool.submit(client.put_bytes, path, b"new bytes")
                time.sleep(0.3)  # Simultaneous mutations would share a request.
            start_time = time.monotonic()
            other_client.put_bytes("/mx/p1/scan/other", b"other bytes")
            duration_s = time.monotonic() - start_time
            cluster.heal_wan()
        require_promise(
            duration_s < FAILURE_TIMEOUT_S, f"the close takes under {FAILURE_TIMEOUT_S} s", f"{duration_s:.1f} s"
        )
