"""A file in a proposal's directory has four chunks on crashed servers, and holds back the proposal's later datasets.

With --control no server crashes.
"""

import contextlib
import os
import time

from local_cluster import kill_servers, wait_until
from test_deferred_file_stays_lost_after_rejoin import DEFERRAL_TIMEOUT_S, DEVICES, LATER_DATASET, PATH, SITES
from two_site_scenarios import list_entries, open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, known_issue, require_promise


@known_issue
def test_down_servers_hold_back_later_datasets():
    with open_cluster(base_options=SITES + DEVICES) as (cluster, _):
        cluster.put_bytes("/mx/p1/first/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(100_000)
        cluster.put_bytes(PATH, content)
        cluster.put_bytes(f"{LATER_DATASET}/frame", b"later")
        cluster.wait_until_drained()
        chunks = cluster.run_json_lines_command("admin", "locate", PATH)[0]["chunks"]
        if not IS_CONTROL:
            # The first servers are the etcd members and the shard's replicas.
            kill_servers(map(cluster.get_server, sorted(chunk["server"] for chunk in chunks)[-4:]))
            time.sleep(4)
        cluster.heal_wan()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: LATER_DATASET in list_entries(cluster, "north"), "it replicates", DEFERRAL_TIMEOUT_S)
        paths = list(list_entries(cluster, "north"))
        cluster.start_cluster()
        wait_until_remote_safe(cluster)
        assert cluster.run_command("get", PATH, "-", site="north").stdout == content
        assert LATER_DATASET in list_entries(cluster, "north")
        require_promise(LATER_DATASET in paths, f"North has {LATER_DATASET}", paths)
