"""A new replica returns a name's earlier bytes if the event that vacated the name was applied in format 1.

The fixture has a retaken scan: put frame, put 32 MB of images, mv frame take1, put frame. Everything is remote-safe.
Both sites are upgraded. The primary is lost, North is promoted, and a new site is filled by the runbook "Lost site".
While the new site copies the dataset at 8 MB/s, `get` of frame there returns the first take with exit status 0.
"""

import os
import shutil
import signal
import time

from operator_scenarios import list_server_names, require_success, run_client, start_server, stop_server
from operator_scenarios import wait_until_protected
from stored_clusters import open_stored_cluster, wait_for_newest_format
from verdict import require_promise

DATASET = "/mx/p1/scan"
FIRST_TAKE = b"first take"
SECOND_TAKE = b"second take"


def erase_site(cluster, site):
    for server in cluster.get_servers(site):
        stop_server(cluster, server.name, signal.SIGKILL)
    time.sleep(1)
    for server in cluster.get_servers(site):
        shutil.rmtree(server.state_directory)
        server.state_directory.mkdir()
        for device in server.devices:
            size_bytes = device.stat().st_size
            os.truncate(device, 0)
            os.truncate(device, size_bytes)


def test_new_replica_of_upgraded_site_returns_replaced_bytes():
    with open_stored_cluster("format-1-names") as cluster:
        cluster.start_cluster()
        wait_for_newest_format(cluster)

        erase_site(cluster, "primary")
        require_success(run_client(cluster, "admin", "declare-primary-lost", "--yes", site="north"))
        cluster.replace_setting("primary", "role", "replica")
        for name in list_server_names(cluster):
            start_server(cluster, name)
        wait_until_protected(cluster)
        cluster.replace_setting("north", "role", "primary")
        restart = cluster.start_command("admin", "restart", site="north")

        outcomes = []
        deadline = time.monotonic() + 90
        while (0, SECOND_TAKE) not in outcomes[-1:] or restart.poll() is None:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the new site did not return the second take within 90 s: outcomes={outcomes}")
            result = run_client(cluster, "get", "--no-redirect", f"{DATASET}/frame", "-")
            outcomes.append((result.returncode, result.stdout))
            time.sleep(0.1)
        counts = {outcome: outcomes.count(outcome) for outcome in outcomes}
        require_promise(
            (0, FIRST_TAKE) not in counts,
            "each read at the new site returns the second take or an error",
            f"counts of (exit status, bytes)={counts}",
        )
