"""An open of a staged name that both hosts keep replacing fails with ESTALE if its repetition is delayed by over 1 s.

--control does not pause the mount.
"""

import errno
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

DATASET = "/mx1/p1/analysis"
DURATION_S = 25
PAUSE_DURATION_S = 1.1


def write_and_rename(directory, deadline, has_stale_error):
    paths = [directory / "first", directory / "second"]
    for index in itertools.count():
        if has_stale_error.is_set() or time.monotonic() >= deadline:
            return
        try:
            paths[index % 2].write_bytes(b"content")
            paths[index // 2 % 2].replace(paths[1 - index // 2 % 2])
        except OSError as error:
            if error.errno == errno.ESTALE:
                has_stale_error.set()


@intermittent_known_issue
def test_delayed_open_of_replaced_name_gives_estale():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", DATASET)
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            deadline, has_stale_error = time.monotonic() + DURATION_S, threading.Event()
            with ThreadPoolExecutor(6) as pool:
                for writing_mount in [mount, other_mount] * 3:
                    pool.submit(write_and_rename, writing_mount.get_path(DATASET), deadline, has_stale_error)
                while not IS_CONTROL and not has_stale_error.wait(0.3) and time.monotonic() < deadline:
                    mount.process.send_signal(signal.SIGSTOP)
                    time.sleep(PAUSE_DURATION_S)
                    mount.process.send_signal(signal.SIGCONT)
            require_promise(not has_stale_error.is_set(), "no ESTALE", f"has_stale_error={has_stale_error.is_set()}")
