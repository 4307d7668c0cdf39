"""A close after a rollback of the primary is acknowledged for a file that nobody can read.

A file stays open on a mount while the primary is copied, is written further, and the primary is rolled back. The
sites are in contact and no dataset has diverged. The writer then appends and closes.
--control: the primary is killed and restarted, and not rolled back.
"""

import os
import random
import time

from local_cluster import kill_servers
from local_mount import open_mount
from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/scan/data.h5"
PART_BYTES = 4 << 20


class MountWriter:
    def __init__(self, mount):
        self.stream = open(mount.get_path(PATH), "wb")

    def append_data(self, data):
        self.stream.write(data)
        self.stream.flush()
        os.fsync(self.stream.fileno())

    def close_file(self):
        self.stream.close()


def test_close_after_rollback_acknowledges_unreadable_file():
    with open_cluster() as (cluster, scratch_directory), open_mount(cluster) as mount:
        cluster.run_command("mkdir", "-p", "/b/p/scan")
        parts = [random.randbytes(PART_BYTES) for _ in range(3)]
        writer = MountWriter(mount)
        writer.append_data(parts[0])
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        writer.append_data(parts[1])
        if IS_CONTROL:
            kill_servers(cluster.get_servers("primary"))
            cluster.start_cluster()
        else:
            roll_back_primary()
        time.sleep(6)
        assert cluster.run_command("admin", "diverged").stdout == b""
        expected = "the write or the close fails, or the file is readable and later files replicate"
        try:
            writer.append_data(parts[2])
            writer.close_file()
        except OSError as error:
            require_promise(True, expected, repr(error))
            return
        result = try_command(cluster, "get", PATH, "-")
        is_intact, result.stdout = result.stdout == b"".join(parts), b""
        cluster.put_bytes("/b/p/scan/later", b"later")
        later = try_command(cluster, "wait", "/b/p/scan/later", "--remote-safe", "--timeout", 8)
        lost_files = cluster.run_command("admin", "lost-files").stdout
        recording = try_command(cluster, "admin", "record-lost", "--yes", PATH)
        require_promise(
            is_intact,
            expected,
            f"the close succeeded; get: {format_result(result)}; wait for a later file: "
            f"{format_result(later)}; lost-files: {lost_files}; record-lost: {format_result(recording)}",
        )
