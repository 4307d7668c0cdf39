"""A shard leader that cannot accept connections keeps its shard, so every new client fails, and it counts as up.

Its descriptor limit is lowered, which stands for a host whose file table is full. Its existing connections still work.
--control: the limit of a server that is neither the leader nor the manager is lowered.
"""

import os
import resource

from operator_scenarios import SMALL_SITE, describe_result, open_cluster, run_client
from verdict import IS_CONTROL, require_promise


def test_leader_without_descriptors_blocks_new_clients():
    with open_cluster("--sites", 1, "--shards", 1, *SMALL_SITE) as cluster:
        cluster.put_bytes("/b/p/scan/first", b"first")
        name = cluster.run_json_lines_command("admin", "shards")[0]["leader"]
        if IS_CONTROL:
            excluded_names = {name, cluster.get_status()["manager"]}
            name = next(server.name for server in cluster.get_servers() if server.name not in excluded_names)
        pid = cluster.get_server(name).pid
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        descriptors = set(map(int, os.listdir(f"/proc/{pid}/fd")))
        free_descriptor = min(set(range(len(descriptors) + 1)) - descriptors)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (min(free_descriptor, len(descriptors) - 8), limits[1]))
        put = run_client(cluster, "put", "-", "/b/p/scan/second", stdin=b"second", timeout_s=90)
        status = run_client(cluster, "status", timeout_s=30)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        require_promise(
            put.returncode == 0,
            "a write succeeds while one of eight servers is impaired",
            f"put: {describe_result(put)}; status: {describe_result(status, 400)}",
        )
