"""A cluster of one site, with state directories that can fail."""

import contextlib
import fcntl
import os
import struct
import subprocess
import tempfile
from pathlib import Path

from local_cluster import open_new_cluster

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
FULL_CODE_OPTIONS = ("--sites", 1, "--servers", 16, "--code", "10+4", "--flash-size", "32MiB", "--disk-size", "256MiB")
SMALL_OPTIONS = ("--sites", 1, "--servers", 8, "--code", "4+3", "--flash-size", "64MiB", "--disk-size", "256MiB")


def get_cluster_options():
    return SMALL_OPTIONS


@contextlib.contextmanager
def open_cluster(*options):
    """Start a cluster in a temporary directory, and stop and delete it on exit."""
    with tempfile.TemporaryDirectory(prefix="paldera-") as root, open_new_cluster(Path(root, "cluster")) as cluster:
        cluster.start_cluster(*options)
        yield cluster


@contextlib.contextmanager
def open_state_file_system(cluster, server):
    """Move the stopped server's state directory to a file system of its own."""
    image = server.state_directory.with_name("state.img")
    with open(image, "wb") as file:
        file.truncate(1 << 30)
    subprocess.run(["mkfs.ext4", "-q", "-d", server.state_directory, image], check=True)
    subprocess.run(["mount", "-o", "loop", image, server.state_directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", server.state_directory], stderr=subprocess.DEVNULL)
        cluster.stop_cluster()
        subprocess.run(["umount", "--lazy", server.state_directory], check=True)


def fail_file_system(directory):
    """Shut down the ext4 file system of `directory`, after which every access to it returns EIO."""
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def list_etcd_servers(cluster):
    return [server for server in cluster.get_servers() if (server.state_directory / "etcd/member/snap/db").exists()]
