"""`admin device evacuate --wait` reports that a disk holds no chunks if the disk is absent for a moment.

Four old disks are being evacuated when the site loses power. They appear 5 s after their servers have started, as
behind an enclosure that is still starting. Each command exits with 0 and says that its disk can be pulled. The operator
waits until no segment is degraded, and pulls them. --control: the disks appear together with their servers.
"""

import random
import subprocess
import time

from local_cluster import destroy_device
from operator_scenarios import run_client, wait_until_protected
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

SITE = ("--sites", 1, "--servers", 7, "--code", "4+3", "--disks-per-server", 2, "--shards", 2)
DEVICES = ("--flash-size", "32MiB", "--disk-size", "256MiB")
DISK_MODEL = '\n[disk_model]\ntransfer_rate = "1MB/s"\n'


def count_chunks(cluster, disks):
    servers = cluster.run_json_command("status", "--devices")["servers"]
    paths = set(map(str, disks))
    return [device["chunk_count"] for server in servers for device in server["devices"] if device["path"] in paths]


def test_evacuation_calls_absent_disk_empty():
    with open_cluster(base_options=SITE + DEVICES) as (cluster, _):
        files = {f"/b/p/scan/frame{index}": random.randbytes(8_000_000) for index in range(30)}
        for path, content in files.items():
            cluster.put_bytes(path, content)
        cluster.stop_cluster()
        site_config = cluster.get_site_config()
        original_config = site_config.read_text()
        site_config.write_text(original_config + DISK_MODEL)
        cluster.start_cluster()
        wait_until_protected(cluster)
        disks = {server.capacity_devices[0]: server.name for server in cluster.get_servers()[:4]}
        commands = [
            cluster.start_command("admin", "device", "evacuate", name, disk, "--wait", stderr=subprocess.STDOUT)
            for disk, name in disks.items()
        ]
        time.sleep(2)
        cluster.kill_site("primary")
        assert all(command.poll() is None for command in commands), "an evacuation ended before the power loss"
        late_disks = [] if IS_CONTROL else disks
        for disk in late_disks:
            disk.rename(disk.with_suffix(".absent"))
        cluster.start_cluster()
        time.sleep(5)
        for disk in late_disks:
            disk.with_suffix(".absent").rename(disk)
        outputs = [command.communicate(timeout=300)[0].decode().split("/")[-1].strip() for command in commands]
        assert all(command.returncode == 0 for command in commands), outputs
        wait_until_protected(cluster, timeout_s=200)
        chunk_counts = count_chunks(cluster, disks)
        for disk in disks:
            destroy_device(disk)
        cluster.stop_cluster()
        site_config.write_text(original_config)
        cluster.start_cluster()
        lost_paths = [path for path in files if run_client(cluster, "get", path, "-").stdout != files[path]]
        require_promise(
            not lost_paths and not any(chunk_counts),
            "disks that `evacuate --wait` has released hold no chunks, and pulling them loses no file",
            f"{outputs}; chunk_counts={chunk_counts}; {len(lost_paths)} of {len(files)} files are unreadable",
        )
