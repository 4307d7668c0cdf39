"""A large file can be written from memory that the kernel cannot pin, such as a frame grabber's DMA buffer."""

import ctypes
import mmap
import os

import pytest

from local_mount import open_mount
from mount_helpers import generate_bytes, requires_fuse

pytestmark = requires_fuse

SYS_MEMFD_SECRET = 447
BLOCK_BYTES = 1 << 20
BLOCK_COUNT = 32


def map_unpinnable_memory(size):
    descriptor = ctypes.CDLL(None, use_errno=True).syscall(SYS_MEMFD_SECRET, 0)
    if descriptor < 0:
        pytest.skip(f"memfd_secret failed: {os.strerror(ctypes.get_errno())}")
    with open(descriptor, "r+b", buffering=0) as file:
        file.truncate(size)
        return mmap.mmap(descriptor, size)


def test_stream_continues_from_unpinnable_memory(shared_cluster):
    block = generate_bytes(BLOCK_BYTES)
    with open_mount(shared_cluster) as mount:
        path = mount.create_dataset() / "out"
        with open(path, "wb", buffering=0) as file:
            file.writelines([block] * BLOCK_COUNT)
            with map_unpinnable_memory(BLOCK_BYTES) as buffer:
                buffer[:] = block
                for _ in range(BLOCK_COUNT):
                    assert file.write(buffer) == BLOCK_BYTES
        assert path.read_bytes() == block * (2 * BLOCK_COUNT)
