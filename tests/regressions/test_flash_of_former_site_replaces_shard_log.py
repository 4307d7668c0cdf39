"""One flash device from before a site was created anew replaces the log of a shard with the former site's.

A site is erased and created again from the same site.toml, as in docs/replication.md, "Filling a new site". It stores
files, and all servers are killed. One flash device of the shard's leader is exchanged for the one that this server had
in the former site, as a spare might be. The chunk indexes must coincide too, so the script makes up to 4 attempts.
With --control the device is exchanged for a blank one.
"""

import json
import os
import shutil
import time

from local_cluster import copy_sparse, kill_servers
from partition_scenarios import get_cluster_options, get_shard_leader, open_cluster, store_files
from site_checks import count_outcomes, set_operation_timeout
from verdict import IS_CONTROL, require_promise


def erase_server(server):
    shutil.rmtree(server.state_directory)
    server.state_directory.mkdir(mode=0o700)
    for device in server.devices:
        erase_device(device)


def erase_device(device):
    size_bytes = device.stat().st_size
    os.truncate(device, 0)
    os.truncate(device, size_bytes)


def run_attempt():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        set_operation_timeout(cluster, "10s")
        for index in range(12):
            cluster.put_bytes(f"/former/p1/scan/frame{index}", os.urandom(1000))
        leader = get_shard_leader(cluster, 0)
        kill_servers(cluster.get_servers())
        device = next(path for path in leader.flash_devices if b"/former/p1/scan" in path.read_bytes())
        former_device = cluster.directory / "former-flash.img"
        copy_sparse(device, former_device)
        time.sleep(0.5)
        for server in cluster.get_servers():
            erase_server(server)

        cluster.start_cluster()
        files = store_files(cluster, "frame", 3)
        if get_shard_leader(cluster, 0).name != leader.name:
            raise RuntimeError(f"{leader.name} does not lead the shard of the new site")
        kill_servers(cluster.get_servers())
        time.sleep(0.5)
        erase_device(device) if IS_CONTROL else copy_sparse(former_device, device)
        for server in cluster.get_servers():
            server.start_process()
        time.sleep(5)
        outcomes = count_outcomes(cluster, files, 25)
        names = cluster.run_command("ls", "/", expected_status=None).stdout.decode().split()
        health = json.loads(cluster.run_command("status", "--json", expected_status=None).stdout or "{}").get("health")
        return (
            set(outcomes) != {"intact"},
            f"{len(files)} files intact",
            f"{outcomes}; `ls /` prints {names}; health {health}",
        )


def test_flash_of_former_site_replaces_shard_log():
    for _ in range(1 if IS_CONTROL else 4):
        if (verdict := run_attempt())[0]:
            break
    is_bug_shown, expected, got = verdict
    require_promise(not is_bug_shown, expected, got)
