"""With too few servers for a stripe, the bytes of an open file stay in the mount's memory, and `write` succeeds.

The mount is then killed. `finish` is refused while a file has a draft, which shows whether any byte has reached the
site. With --control all servers run.
"""

import contextlib
import os
import time

from local_cluster import kill_servers
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from site_checks import set_operation_timeout
from two_site_scenarios import format_result, open_cluster, try_command
from verdict import IS_CONTROL, require_promise

WRITE_COUNT = 8
WRITE_INTERVAL_S = 1


def try_write(descriptor):
    with contextlib.suppress(OSError):
        return os.write(descriptor, b"frame") > 0
    return False


def test_unsaved_write_on_mount_is_not_reported():
    options = ("--sites", 1, "--servers", 8, "--code", "4+3", "--flash-size", "64MiB", "--disk-size", "256MiB")
    with open_cluster(base_options=options) as (cluster, _), contextlib.ExitStack() as stack:
        set_operation_timeout(cluster, "15s")  # A write fails after this time.
        mount = stack.enter_context(open_mount(cluster, *MOUNT_ARGUMENTS))
        dataset = mount.create_dataset()
        if not IS_CONTROL:
            kill_servers(cluster.get_servers()[-2:])
        descriptor = os.open(dataset / "frames", os.O_WRONLY | os.O_CREAT)
        success_count = 0
        for _ in range(WRITE_COUNT):
            success_count += try_write(descriptor)
            time.sleep(WRITE_INTERVAL_S)
        mount.process.kill()
        mount.process.wait()
        finish = try_command(cluster, "finish", mount.get_store_path(dataset))
        require_promise(
            success_count < WRITE_COUNT or b"still open" in finish.stderr,
            "a write fails, or finish is refused because the file has a draft",
            f"{success_count} of {WRITE_COUNT} writes succeeded; finish: {format_result(finish)}",
        )
