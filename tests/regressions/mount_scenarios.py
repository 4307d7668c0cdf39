"""Settings and scenarios that the regression tests of the mount share."""

import socket
import subprocess
import sys
import time

MOUNT_ARGUMENTS = ("-o", "threads=2")
RECEIVER_PROGRAM = """
import os, socket, sys
connection = socket.socket(fileno=int(sys.argv[1]))
for step in sys.stdin:
    if step == "receive\\n":
        _, (descriptor,), _, _ = socket.recv_fds(connection, 1, 1)
        print(flush=True)
os.write(descriptor, b"second half")
os.close(descriptor)
"""


def write_with_sent_descriptor(path, steps):
    """Write b"first half, ", and send the descriptor to an older process, which writes b"second half" at the end.

    `steps` orders "receive", "close file" and "close socket". A descriptor that they leave open is closed last.
    """
    sender_socket, receiver_socket = socket.socketpair()
    command = [sys.executable, "-c", RECEIVER_PROGRAM, str(receiver_socket.fileno())]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with receiver_socket:
        receiver = subprocess.Popen(command, pass_fds=[receiver_socket.fileno()], **pipes)
    time.sleep(1)  # The start times of processes have a resolution of one clock tick.

    def receive_descriptor():
        receiver.stdin.write(b"receive\n")
        receiver.stdout.readline()

    with sender_socket, open(path, "wb", buffering=0) as file:
        file.write(b"first half, ")
        socket.send_fds(sender_socket, [b"d"], [file.fileno()])
        for step in steps:
            {"receive": receive_descriptor, "close file": file.close, "close socket": sender_socket.close}[step]()
        receiver.communicate(timeout=60)
