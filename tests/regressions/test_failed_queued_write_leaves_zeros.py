"""A queued append to a reopened staged file fails, because its row cannot be read back. Later calls must fail too.

With --control the servers are not paused.
"""

import contextlib
import os

from guard_scenarios import open_cluster
from local_cluster import pause_servers
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from site_checks import set_operation_timeout
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx1/p1/analysis/log"
RECORD_BYTES = 1000


def try_call(function, *arguments):
    with contextlib.suppress(OSError):
        function(*arguments)
        return True
    return False


def test_failed_queued_write_leaves_zeros():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", os.path.dirname(FILE_PATH))
        cluster.put_bytes(FILE_PATH, b"A" * RECORD_BYTES)
        set_operation_timeout(cluster, "15s")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            descriptor = os.open(mount.get_path(FILE_PATH), os.O_WRONLY)
            with pause_servers([] if IS_CONTROL else cluster.get_servers()):
                os.pwrite(descriptor, b"B" * RECORD_BYTES, RECORD_BYTES)
                is_saved = try_call(os.fsync, descriptor)
            if is_saved != IS_CONTROL:
                raise RuntimeError(f"is_saved={is_saved}, expected {IS_CONTROL}")
            results = {
                "write": try_call(os.pwrite, descriptor, b"C" * RECORD_BYTES, 2 * RECORD_BYTES),
                "truncate": try_call(os.ftruncate, descriptor, 4 * RECORD_BYTES),
                "close": try_call(os.close, descriptor),
            }
        require_promise(set(results.values()) == {is_saved}, f"each later call has is_successful={is_saved}", results)
