"""Wrong answers and a loss for which the kernel sends the mount no request, or takes no answer from it.

With --control each test uses the call that does reach the mount, or a local disk.
"""

import ctypes
import fcntl
import os
import struct
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from guard_scenarios import open_cluster
from io_uring_scenarios import open_scenario, wait_for_files
from local_cluster import pause_servers
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise

FLOCK_FORMAT = "hhqqi4x"
CONTROL_PAUSE_S = 2


@known_issue
def test_syncfs_saves_no_open_file():
    """While no server runs, a call that saves bytes cannot succeed."""
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        with open(mount.create_dataset() / "frame", "wb", buffering=0) as file, ThreadPoolExecutor(1) as pool:
            with pause_servers(cluster.get_servers()):
                file.write(b"frame")
                libc = ctypes.CDLL(None)
                call = pool.submit(libc.fsync if IS_CONTROL else libc.syncfs, file.fileno())
                wait([call], timeout=CONTROL_PAUSE_S if IS_CONTROL else 30)
                has_succeeded = call.done() and call.result() == 0
        require_promise(not has_succeeded, "the call waits or fails", f"{has_succeeded=}")


@known_issue
def test_lock_query_names_process_of_open_file_description():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        with tempfile.TemporaryDirectory() as local_directory:
            path = (Path(local_directory) if IS_CONTROL else mount.create_dataset()) / "lock"
            request = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            with open(path, "wb") as holder, open(path, "rb") as observer:
                fcntl.fcntl(holder, fcntl.F_OFD_SETLK, request)
                process_id = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(observer, fcntl.F_GETLK, request))[4]
        require_promise(process_id == -1, "l_pid=-1", process_id)


@known_issue
def test_killed_holder_of_idle_ring_is_not_noticed():
    with open_scenario() as (cluster, mount, dataset, program):
        steps = ["open", "write_descriptor", "register", "close", *(["write"] if IS_CONTROL else []), "kill"]
        subprocess.run([program, dataset / "frame", "", *steps], timeout=60)
        (entry,) = wait_for_files(cluster, mount.get_store_path(dataset), 1)
        require_promise(entry.get("incomplete"), "the file is marked incomplete", entry)


@known_issue
def test_move_to_another_file_system_deletes_open_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        with tempfile.TemporaryDirectory() as local_directory:
            source = mount.create_dataset() / "frame"
            target = (mount.create_dataset() if IS_CONTROL else Path(local_directory)) / "frame"
            with open(source, "wb", buffering=0) as file:
                file.write(b"first")
                subprocess.run(["mv", source, target], timeout=60)
                file.write(b"second")
            contents = [path.read_bytes() for path in (source, target) if path.exists()]
        require_promise(b"firstsecond" in contents, "all bytes under one of the two names", contents)
