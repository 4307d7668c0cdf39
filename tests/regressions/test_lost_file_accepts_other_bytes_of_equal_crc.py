"""A file that is recorded as lost accepts other bytes, if both versions end in their own CRC-64.

More than m chunks of the file are destroyed, and `admin record-lost` is run. With --control the second version has the
same size but another checksum.
"""

import os

from local_cluster import kill_servers, wait_until
from partition_scenarios import SMALL_OPTIONS, open_cluster
from verdict import IS_CONTROL, require_promise


def append_crc(content):
    crc = (1 << 64) - 1
    for byte in content:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0xC96C5795D7870F42 if crc & 1 else 0)
    return content + (crc ^ ((1 << 64) - 1)).to_bytes(8, "little")


def test_lost_file_accepts_other_bytes_of_equal_crc():
    with open_cluster("--sites", 1, "--disks-per-server", 1, *SMALL_OPTIONS, "--shards", 1) as cluster:
        replica_names = {
            replica["server"] for replica in cluster.run_json_lines_command("admin", "shards")[0]["replicas"]
        }
        victims = [server for server in cluster.get_servers() if server.name not in replica_names]
        for index in range(50):
            path = f"/tomo/p1/scan{index}/frame"
            cluster.put_bytes(path, append_crc(os.urandom(10_000)))
            chunks = cluster.run_json_lines_command("admin", "locate", path)[0]["chunks"]
            if {server.name for server in victims} <= {chunk["server"] for chunk in chunks}:
                break
        kill_servers(victims)
        for server in victims:
            for device in server.devices:
                size_bytes = device.stat().st_size
                os.truncate(device, 0)
                os.truncate(device, size_bytes)
        cluster.start_cluster()
        wait_until(
            lambda: path.encode() in cluster.run_command("admin", "lost-files", expected_status=None).stdout,
            "it is lost",
            60,
        )
        cluster.run_command("admin", "record-lost", path, "--yes")
        other_content = os.urandom(10_008) if IS_CONTROL else append_crc(os.urandom(10_000))
        put_status = cluster.run_command("put", "-", path, stdin=other_content, expected_status=None).returncode
        is_replaced = cluster.run_command("get", path, "-", expected_status=None).stdout == other_content
        require_promise(
            not is_replaced,
            "`put` of other bytes fails",
            f"`put` exits with {put_status}; the path has the other bytes: {is_replaced}",
        )
