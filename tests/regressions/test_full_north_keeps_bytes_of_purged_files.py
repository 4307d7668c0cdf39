"""North fills its capacity tier with the bytes of files that the primary had already purged, and never frees them.

During a WAN cut, 30 frames of a scan are deleted and purged, and its last frame is kept. North then copies the purged
frames until it is full. The kept frame is held back, and the purge events follow it, so no dataset replicates again.
--control: the kept frame is written after the purge.
"""

import os
import random

from two_site_scenarios import CODE_4_3_SITES, erase_site, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DEVICES = ("--flash-size", "64MiB", "--disk-size", "256MiB")
NORTH_DISK_BYTES = 64 << 20
FRAME_BYTES = 8_000_000
PURGED_PATHS = [f"/b/p/scan/frame{index}" for index in range(30)]
KEPT_PATH = "/b/p/scan/kept"


def test_full_north_keeps_bytes_of_purged_files():
    with open_cluster(base_options=CODE_4_3_SITES + DEVICES) as (cluster, _):
        cluster.kill_site("north")
        erase_site(cluster, "north")
        for server in cluster.get_servers("north"):
            os.truncate(server.capacity_devices[0], NORTH_DISK_BYTES)
        cluster.start_cluster()
        cluster.put_bytes("/b/p/scan/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        for path in PURGED_PATHS:
            cluster.put_bytes(path, random.randbytes(FRAME_BYTES))
        if not IS_CONTROL:
            cluster.put_bytes(KEPT_PATH, random.randbytes(2 * FRAME_BYTES))
        cluster.run_command("rm", *PURGED_PATHS)
        cluster.run_command("admin", "purge", "--yes", "/")
        if IS_CONTROL:
            cluster.put_bytes(KEPT_PATH, random.randbytes(2 * FRAME_BYTES))
        assert cluster.run_command("ls", "-r", "--deleted", "/").stdout == b""
        cluster.heal_wan()
        wait = try_command(cluster, "wait", KEPT_PATH, "--remote-safe", "--timeout", 120, timeout_s=150)
        findings = [finding["text"] for finding in cluster.get_status("north")["findings"]]
        require_promise(
            wait.returncode == 0,
            "the only live data, 16 MB, becomes remote-safe at a North of 188 MB within 120 s",
            f"wait exits with {wait.returncode}; North's findings: {findings}",
        )
