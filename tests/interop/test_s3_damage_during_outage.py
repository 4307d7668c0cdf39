"""Damage beyond the parity is data loss, also while a server is down."""

import random

from cell_damage import overwrite_stored_bytes
from cli_helpers import make_dataset_path
from local_cluster import kill_servers
from s3_helpers import Gateway


def test_damage_beyond_the_parity_is_not_hidden_by_a_stopped_server(create_cluster):
    cluster, path = create_cluster("--sites", 1, "--repair-grace", "10m"), make_dataset_path() + "/frame"
    content = random.randbytes(200_000)
    cluster.put_bytes(path, content)
    kill_servers(cluster.get_servers())
    overwrite_stored_bytes(cluster, content, range(100, len(content), len(content) // 10))
    cluster.start_cluster()
    # The file has chunks on 14 of the 16 servers.
    kill_servers(cluster.get_servers()[-3:])
    gateway = Gateway.create_for_admin(cluster)
    assert [gateway.send_request("GET", path).status for _ in range(3)] == [500] * 3
