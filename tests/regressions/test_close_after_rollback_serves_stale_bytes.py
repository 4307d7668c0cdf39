"""A file that was open across a rollback of the primary is closed with success, and reads return stale bytes.

A file stays open on a mount while the primary is copied. Its header is rewritten and synced, and the primary is rolled
back. The sites are in contact and no dataset has diverged. The writer appends and closes, and another mount reads the
file. --control: the primary is killed and restarted, and not rolled back.
"""

import os
import random
import time

from local_cluster import kill_servers
from local_mount import open_mount
from two_site_scenarios import open_cluster, snapshot_site
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/scan/data.h5"


def test_close_after_rollback_serves_stale_bytes():
    with open_cluster() as (cluster, scratch_directory), open_mount(cluster) as mount:
        cluster.run_command("mkdir", "-p", "/b/p/scan")
        body, tail = random.randbytes(16 << 20), random.randbytes(1 << 20)
        expected = "a write, the close or the read fails, or the read returns the written bytes"
        with open(mount.get_path(PATH), "wb") as stream:
            stream.write(b"header 1" + body)
            stream.flush()
            os.fsync(stream.fileno())
            roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
            os.pwrite(stream.fileno(), b"header 2", 0)
            os.fsync(stream.fileno())
            if IS_CONTROL:
                kill_servers(cluster.get_servers("primary"))
                cluster.start_cluster()
            else:
                roll_back_primary()
            time.sleep(6)
            assert cluster.run_command("admin", "diverged").stdout == b""
            try:
                try:
                    os.write(stream.fileno(), tail)
                finally:
                    stream.close()
                with open_mount(cluster) as other_mount:
                    content = other_mount.get_path(PATH).read_bytes()
            except OSError as error:
                require_promise(True, expected, repr(error))
                return
        require_promise(
            content == b"header 2" + body + tail,
            expected,
            f"the close succeeded, and a read of all {len(content)} bytes succeeded with {content[:8]}",
        )
