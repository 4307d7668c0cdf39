"""A server starts with an unmarked store of another site, whose shard records have no log chunk on its server id.

With --control they have one.
"""

import shutil
import tempfile
from pathlib import Path

from core_scenarios import open_cluster
from fault_helpers import get_only_shard
from local_cluster import copy_sparse, wait_until
from test_unmarked_foreign_state_directory_is_accepted import start_without_marks
from verdict import IS_CONTROL, require_promise

SITE = ("--sites", 1, "--servers", 5, "--code", "2+3", "--shards", 1, "--flash-size", "32MiB", "--disk-size", "128MiB")


def list_replica_names(cluster):
    return {row["server"] for row in get_only_shard(cluster)["replicas"]}


def stop_initialized_cluster(cluster):
    """Stop a new cluster once its stores have data, and every server has saved a map with all device ids."""
    cluster.put_bytes("/mx/p1/first/frame", b"first")
    rows = cluster.run_json_command("status", "--devices")["servers"]
    device_ids = [bytes.fromhex(device["id"])[::-1] for row in rows for device in row["devices"]]

    def has_all_device_ids(server):
        path = server.state_directory / "cluster-map"
        return path.exists() and all(device_id in path.read_bytes() for device_id in device_ids)

    wait_until(lambda: all(map(has_all_device_ids, cluster.get_servers())), "the maps are saved", 30)
    cluster.stop_cluster()


def test_unmarked_store_of_another_server_is_accepted():
    with tempfile.TemporaryDirectory(prefix="paldera-") as directory:
        foreign_store = Path(directory, "metadata")
        with open_cluster(*SITE) as other_cluster:
            foreign_names = list_replica_names(other_cluster)
            stop_initialized_cluster(other_cluster)
            copy_sparse(other_cluster.get_server(min(foreign_names)).state_directory / "metadata", foreign_store)

        with open_cluster(*SITE) as cluster:
            other_names = {server.name for server in cluster.get_servers()} - foreign_names
            server = cluster.get_server(min(foreign_names & list_replica_names(cluster) if IS_CONTROL else other_names))
            stop_initialized_cluster(cluster)
            shutil.rmtree(server.state_directory / "metadata")
            copy_sparse(foreign_store, server.state_directory / "metadata")
            require_promise(not start_without_marks(server), "the store is refused", server.read_log()[-300:])
