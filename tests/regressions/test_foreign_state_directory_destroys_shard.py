"""One server that starts with the state directory of another site makes acknowledged files unreadable for good.

A device of another cluster, site or server is refused. A state directory is not: its replica of each shard is trusted.
The directory comes from the same server number of another cluster, which has another cluster_id and more history.
After 30 s the server gets an empty state directory, as in the runbook "Dead server", and the site is restarted.
With --control the server starts with an empty state directory instead of the foreign one.
"""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from core_scenarios import get_cluster_options, open_cluster
from local_cluster import copy_sparse, is_process_running, wait_until
from site_checks import count_outcomes, set_operation_timeout, wait_until_protected
from verdict import IS_CONTROL, require_promise

SERVER_INDEX = 1


def store_files(cluster, beamline, file_count):
    files = {f"/{beamline}/p1/scan{index % 4}/frame{index}": os.urandom(50_000) for index in range(file_count)}
    for path, content in files.items():
        cluster.put_bytes(path, content)
    return files


def stop_server(server):
    server.send_signal(signal.SIGTERM)
    wait_until(lambda: not is_process_running(server.pid), f"{server.name} has exited")
    time.sleep(0.5)


def empty_state_directory(server):
    shutil.rmtree(server.state_directory)
    server.state_directory.mkdir(mode=0o700)


def test_foreign_state_directory_destroys_shard():
    options = (*get_cluster_options(), "--shards", 1)
    with tempfile.TemporaryDirectory(prefix="paldera-") as directory:
        foreign_directory = Path(directory, "state")
        with open_cluster(*options) as other_cluster:
            store_files(other_cluster, "other", 40)
            other_cluster.stop_cluster()
            copy_sparse(other_cluster.get_servers()[SERVER_INDEX].state_directory, foreign_directory)

        with open_cluster(*options) as cluster:
            set_operation_timeout(cluster, "3s")
            files = store_files(cluster, "tomo", 4)
            wait_until_protected(cluster)
            server = cluster.get_servers()[SERVER_INDEX]
            stop_server(server)
            empty_state_directory(server)
            if not IS_CONTROL:
                copy_sparse(foreign_directory, server.state_directory)
            server.start_process()
            time.sleep(30)
            while_running = count_outcomes(cluster, files, 0)

            cluster.stop_cluster()
            empty_state_directory(server)
            for each_server in cluster.get_servers():
                each_server.start_process()
            time.sleep(3)
            after_restart = count_outcomes(cluster, files, 40)
            lines = sorted(line for each in cluster.get_servers() for line in each.read_log().splitlines())

    is_bug_shown = set(after_restart) != {"intact"} or "exit status 3" in while_running
    got = f"with that directory {while_running}; without it again {after_restart}"
    if is_bug_shown:
        got += "; " + next((line for line in reversed(lines) if "shard 0" in line), lines[-1])
    require_promise(not is_bug_shown, f"{len(files)} files intact", got)
