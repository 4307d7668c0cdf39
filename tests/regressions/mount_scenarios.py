"""Settings and scenarios that the regression tests of the mount share."""

import concurrent.futures
import errno
import os
import socket
import stat
import subprocess
import sys
import threading
import time

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount

MOUNT_ARGUMENTS = ("-o", "threads=2")
REPLACEMENT_DURATION_S = 15
REPLACER_COUNT = 3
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
# Python's mmap module would keep a duplicate of the descriptor.
MAPPER_PROGRAM = """
import ctypes, os, signal, sys, time
libc, size = ctypes.CDLL(None), ctypes.c_size_t(8192)
libc.mmap.restype = ctypes.c_void_p
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, size.value)
address = libc.mmap(None, size, 3, 1, descriptor, ctypes.c_long(0))
os.close(descriptor)
if os.fork() == 0:
    if sys.argv[3] == "True":
        ctypes.memmove(address, b"first half", 10)
    time.sleep(float(sys.argv[4]))
    if sys.argv[2] == "True":
        os.kill(os.getpid(), signal.SIGKILL)
    os._exit(0)
os.wait()
libc.munmap(ctypes.c_void_p(address), size)
"""


def write_with_inherited_mapping(path, is_child_killed, is_written, child_lifetime_s=0):
    """Let a child write through a mapping, without a descriptor. Return whether the file is marked incomplete."""
    command = [sys.executable, "-c", MAPPER_PROGRAM, path, str(is_child_killed), str(is_written), str(child_lifetime_s)]
    subprocess.run(command, check=True, timeout=60)
    wait_until(lambda: os.getxattr(path, "user.paldera.open") == b"false", "the file is published")
    return os.getxattr(path, "user.paldera.incomplete") == b"true"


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


def replace_repeatedly(path, index, is_done, changes_owner, file_mode=None):
    while not is_done.is_set():
        temporary_path = path.with_name(f"temporary{index}")
        temporary_path.write_bytes(b"replacement")
        if changes_owner:
            os.chown(temporary_path, 1001 + index, -1)
        if file_mode is not None:
            temporary_path.chmod(file_mode)
        try:
            temporary_path.rename(path)
        except OSError as error:
            if error.errno not in (errno.ESTALE, errno.EBUSY):
                raise


def replace_in_sticky_directory(path, directory_owner_id=1000):
    if not path.parent.stat().st_mode & stat.S_ISVTX:
        os.chown(path.parent, directory_owner_id, -1)
        path.parent.chmod(0o1777)
    path.with_name("next").write_bytes(b"next")
    path.with_name("next").rename(path)


def find_error_during_replacements(change_file, is_replaced, is_existing=False, changes_owner=False, file_mode=None):
    """Call change_file(path) repeatedly while another host replaces that staged name, or else another one.

    Return the first error other than EBUSY, or None after REPLACEMENT_DURATION_S.
    """
    dataset = "/mx1/p1/analysis"
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", dataset)
        if is_existing:
            cluster.put_bytes(f"{dataset}/state", b"first")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            if is_existing and file_mode is not None:
                other_mount.get_path(f"{dataset}/state").chmod(file_mode)
            replaced_path = other_mount.get_path(f"{dataset}/{'state' if is_replaced else 'other'}")
            is_done, first_error = threading.Event(), None
            with concurrent.futures.ThreadPoolExecutor(REPLACER_COUNT) as pool:
                futures = [
                    pool.submit(replace_repeatedly, replaced_path, i, is_done, changes_owner, file_mode)
                    for i in range(REPLACER_COUNT)
                ]
                deadline = time.monotonic() + REPLACEMENT_DURATION_S
                while first_error is None and time.monotonic() < deadline:
                    try:
                        change_file(mount.get_path(f"{dataset}/state"))
                    except OSError as error:
                        first_error = None if error.errno == errno.EBUSY else error
                is_done.set()
            for future in futures:
                future.result()
            return first_error
