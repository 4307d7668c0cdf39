"""Without any fault, an open for writing fails with ESTALE while another host keeps replacing the staged name.

With --control the other host replaces another name.
"""

import concurrent.futures
import errno
import threading
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

DATASET = "/mx1/p1/analysis"
DURATION_S = 15
REPLACER_COUNT = 3


def replace_repeatedly(path, index, is_done):
    while not is_done.is_set():
        temporary_path = path.with_name(f"temporary{index}")
        temporary_path.write_bytes(b"replacement")
        try:
            temporary_path.rename(path)
        except OSError as error:
            if error.errno not in (errno.ESTALE, errno.EBUSY):
                raise


def append_until_error(path):
    """Return the first error, or None after DURATION_S."""
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        try:
            with open(path, "ab") as file:
                file.write(b"line")
        except OSError as error:
            if error.errno != errno.EBUSY:
                return error
    return None


@intermittent_known_issue
def test_replaced_staged_name_gives_estale():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", DATASET)
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            replaced_path = other_mount.get_path(f"{DATASET}/{'other' if IS_CONTROL else 'state'}")
            is_done = threading.Event()
            with concurrent.futures.ThreadPoolExecutor(REPLACER_COUNT) as pool:
                futures = [pool.submit(replace_repeatedly, replaced_path, i, is_done) for i in range(REPLACER_COUNT)]
                error = append_until_error(mount.get_path(f"{DATASET}/state"))
                is_done.set()
            require_promise(error is None, "no error except EBUSY", repr(error))
            for future in futures:
                future.result()
