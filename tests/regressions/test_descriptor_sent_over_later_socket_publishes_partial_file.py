"""A writer creates a file, connects to an older process, sends its descriptor, and closes the socket before the file.

Nothing leads the mount to the receiver, and it publishes the first half as complete. With --control the writer connects
before it creates the file.
"""

import socket
import subprocess
import sys
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS, RECEIVER_PROGRAM
from verdict import IS_CONTROL, require_promise


def test_descriptor_sent_over_later_socket_publishes_partial_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver_socket:
            receiver_socket.bind("")  # An unused abstract address.
            address, descriptor = receiver_socket.getsockname(), receiver_socket.fileno()
            command = [sys.executable, "-c", RECEIVER_PROGRAM, str(descriptor)]
            receiver = subprocess.Popen(command, pass_fds=[descriptor], stdin=subprocess.PIPE)
        time.sleep(1)  # The start times of processes have a resolution of one clock tick.
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender_socket:
            if IS_CONTROL:
                sender_socket.connect(address)
            with open(path, "wb", buffering=0) as file:
                file.write(b"first half, ")
                sender_socket.connect(address)
                socket.send_fds(sender_socket, [b"d"], [file.fileno()])
                sender_socket.close()
        receiver.communicate(b"receive\n", timeout=60)
        content = cluster.get_bytes(mount.get_store_path(path))
        require_promise(content == b"first half, second half", "the file has both halves", content)
