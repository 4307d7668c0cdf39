"""A new replica returns a name's earlier bytes if 0.1.0 applied the event that vacated the name.

Under 0.1.0 a scan is retaken: put frame, mv frame take1, put frame. Everything is remote-safe. Both sites are then
upgraded to format 2. The primary is lost, North is promoted, and a new site is filled by the runbook "Lost site". While
the new site copies the dataset, `get` of frame there returns the first take with exit status 0.
With --control the retake is written after the upgrade.
"""

import os
import random
import shutil
import signal
import time

from operator_scenarios import (
    NEW_PROGRAM,
    OLD_PROGRAM,
    list_server_names,
    open_cluster,
    require_success,
    run_client,
    start_server,
    stop_server,
    upgrade_servers,
    wait_until_protected,
)
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = (
    "--servers",
    6,
    "--code",
    "2+3",
    "--disks-per-server",
    1,
    "--shards",
    2,
    "--flash-size",
    "128MiB",
    "--disk-size",
    "512MiB",
    "--wan-rate",
    "8MB/s",
)
DATASET = "/mx/p1/scan"
FIRST_TAKE = b"first take"
SECOND_TAKE = b"second take"


def write_retake(cluster, program):
    def run_command(*arguments, **options):
        require_success(run_client(cluster, *arguments, program=program, **options))

    run_command("put", "-", f"{DATASET}/frame", stdin=FIRST_TAKE)
    for index in range(4):
        run_command("put", "-", f"{DATASET}/image{index}", stdin=random.randbytes(8_000_000))
    run_command("mv", f"{DATASET}/frame", f"{DATASET}/take1")
    run_command("wait", DATASET, "--remote-safe", "--timeout", 60)
    run_command("put", "-", f"{DATASET}/frame", stdin=SECOND_TAKE)
    run_command("finish", DATASET)
    run_command("wait", "/", "--remote-safe", "--timeout", 60)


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
    with open_cluster(*SITE_OPTIONS, program=OLD_PROGRAM) as cluster:
        if not IS_CONTROL:
            write_retake(cluster, OLD_PROGRAM)
        for site in ("north", "primary"):
            require_success(upgrade_servers(cluster, list_server_names(cluster, site), site))
        if IS_CONTROL:
            write_retake(cluster, NEW_PROGRAM)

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
