"""A start with old state directories deletes the current shard log, so restoring the newer ones does not help.

docs/integrity.md, "Quarantine": "... for example because old state directories were restored. If newer metadata
exists, restore it: the files are then readable again." No device is touched by this script.
"""

import collections
import os
import shutil
import time

from core_scenarios import get_cluster_options, open_cluster
from local_cluster import copy_sparse
from site_checks import read_files, set_operation_timeout, wait_until_protected
from verdict import IS_CONTROL, require_promise

WRONG_START_DURATION_S = 45


def save_state_directories(cluster, name):
    for server in cluster.get_servers():
        copy_sparse(server.state_directory, server.state_directory.with_name(name))


def start_with_state_directories(cluster, name):
    """Start every server without waiting for the shards."""
    for server in cluster.get_servers():
        shutil.rmtree(server.state_directory)
        copy_sparse(server.state_directory.with_name(name), server.state_directory)
    for server in cluster.get_servers():
        server.start_process()


def store_files(cluster, name):
    files = {f"/tomo/p1/scan{index}/{name}": os.urandom(100_000) for index in range(3)}
    for path, content in files.items():
        cluster.put_bytes(path, content)
    return files


def test_old_state_directories_delete_shard_log():
    with open_cluster(*get_cluster_options(), "--shards", 2) as cluster:
        set_operation_timeout(cluster, "5s")
        files = store_files(cluster, "old")
        cluster.stop_cluster()
        save_state_directories(cluster, "old-state")
        cluster.start_cluster()
        files |= store_files(cluster, "new")
        cluster.wait_until_drained()
        wait_until_protected(cluster)
        cluster.stop_cluster()
        save_state_directories(cluster, "new-state")

        start_with_state_directories(cluster, "new-state" if IS_CONTROL else "old-state")
        time.sleep(WRONG_START_DURATION_S)
        cluster.stop_cluster()
        if IS_CONTROL:
            save_state_directories(cluster, "control-state")

        start_with_state_directories(cluster, "control-state" if IS_CONTROL else "new-state")
        deadline = time.monotonic() + 45
        while set((outcomes := read_files(cluster, files)).values()) != {"intact"} and time.monotonic() < deadline:
            time.sleep(1)
        is_bug_shown = set(outcomes.values()) != {"intact"}
        got = str(dict(collections.Counter(outcomes.values())))
        if is_bug_shown:
            lines = sorted(line for server in cluster.get_servers() for line in server.read_log().splitlines())
            got += "; " + next((line for line in reversed(lines) if "gives up shard" in line), lines[-1])
        require_promise(not is_bug_shown, f"{len(files)} files intact after the newer state directories are back", got)
