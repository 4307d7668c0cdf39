"""North publishes a file without its bytes after a rollback of the primary, and it becomes remote-safe.

North is copying a file over a slow WAN when the primary is rolled back. The newer copy of the primary is then put back,
which the manual names as a remedy. --control: the primary is only killed and restarted.
"""

import random
import shutil
import time

from local_cluster import copy_sparse
from two_site_scenarios import format_result, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/scan/frame"


def exchange_primary(cluster, old_copy, new_copy):
    cluster.kill_site("primary")
    if not IS_CONTROL:
        shutil.move(cluster.directory / "primary", old_copy)
        shutil.move(new_copy, cluster.directory / "primary")
    cluster.start_cluster()


def test_rollback_during_copy_makes_lost_file_remote_safe():
    with open_cluster("--wan-rate", "4MB/s") as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/scan/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.stop_cluster()
        copy_sparse(cluster.directory / "primary", scratch_directory / "older")
        cluster.start_cluster()
        wait_until_remote_safe(cluster)
        time.sleep(3)
        content = random.randbytes(60_000_000)
        cluster.put_bytes(PATH, content)
        time.sleep(1)
        exchange_primary(cluster, scratch_directory / "newer", scratch_directory / "older")
        time.sleep(12)
        exchange_primary(cluster, scratch_directory / "older", scratch_directory / "newer")
        time.sleep(5)
        wait_until_remote_safe(cluster, path=PATH)
        result = try_command(cluster, "get", "--no-redirect", PATH, "-", site="north")
        is_intact, result.stdout = result.stdout == content, b""
        require_promise(
            is_intact,
            "North returns the remote-safe file",
            f"{format_result(result)}; health={cluster.get_status('north')['health']}",
        )
