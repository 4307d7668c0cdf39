"""While a file is open, its writer sends an unrelated descriptor (/dev/null) that is not received before the close.

The mount cannot tell it from the file's, and publishes the file only after close() has returned. --control sends bytes
without a descriptor.
"""

import os
import socket

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 30


def test_descriptor_queued_during_write_delays_publication():
    with open_cluster("--sites=1") as cluster:
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            dataset, missing_count = mount.create_dataset(), 0
            other_dataset = other_mount.get_path(mount.get_store_path(dataset))
            sender_socket, receiver_socket = socket.socketpair()
            with sender_socket, receiver_socket, open(os.devnull, "rb") as unrelated_file:
                for index in range(FILE_COUNT):
                    with open(dataset / f"frame{index}", "wb") as file:
                        file.write(b"frame")
                        socket.send_fds(sender_socket, [b"job"], [] if IS_CONTROL else [unrelated_file.fileno()])
                    missing_count += not (other_dataset / f"frame{index}").exists()
            require_promise(missing_count == 0, "ENOENT for no closed file", f"{missing_count} of {FILE_COUNT}")
