"""A writer sends its descriptor to an older process and closes its own. The mount publishes the first half as complete.

The receiver's write of the second half then fails. With --control the sender closes after the receiver.
"""

import os
import socket
import subprocess
import sys
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise

RECEIVER_PROGRAM = """
import os, socket
_, (descriptor,), _, _ = socket.recv_fds(socket.socket(fileno=os.dup(0)), 1, 1)
os.read(0, 1)
os.write(descriptor, b"second half")
os.close(descriptor)
"""


@known_issue
def test_descriptor_sent_over_socket_publishes_partial_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        sender_socket, receiver_socket = socket.socketpair()
        receiver = subprocess.Popen([sys.executable, "-c", RECEIVER_PROGRAM], stdin=receiver_socket)
        time.sleep(1)  # The start times of processes have a resolution of one clock tick.
        path = mount.create_dataset() / "frame"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first half, ")
        socket.send_fds(sender_socket, [b"d"], [descriptor])
        if not IS_CONTROL:
            os.close(descriptor)
        sender_socket.send(b"w")
        receiver_status = receiver.wait(60)
        if IS_CONTROL:
            os.close(descriptor)
        store_path = mount.get_store_path(path)
        content = cluster.get_bytes(store_path)
        require_promise(
            content == b"first half, second half",
            "the file has both halves",
            f"content={content!r}, exit status of the receiver={receiver_status}",
        )
