"""A mount stops between the end of a file's last reference and its publication. A later file gets a lower sequence.

With --control the mount keeps running.
"""

import ctypes
import mmap
import os
import signal

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise


@known_issue
def test_silent_mount_is_overtaken():
    libc, size = ctypes.CDLL(None), ctypes.c_size_t(5)
    libc.mmap.restype = ctypes.c_void_p
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        paths = [mount.get_store_path(dataset / name) for name in ("first", "second")]
        with open(dataset / "first", "w+b", buffering=0) as file:
            file.write(b"first")
            address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
        try:
            if not IS_CONTROL:
                mount.process.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, mount.process.pid, os.WSTOPPED | os.WNOWAIT)
            assert libc.munmap(ctypes.c_void_p(address), size) == 0
            cluster.put_bytes(paths[1], b"second")
        finally:
            mount.process.send_signal(signal.SIGCONT)
        sequences = [cluster.run_json_command("stat", path)["sequence"] for path in paths]
        require_promise(sequences == sorted(sequences), "sequence numbers in the order of the closes", sequences)
