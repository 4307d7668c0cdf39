"""What the mount fetches ahead of a program that reads a directory in the order of its listing."""

import contextlib
import errno
import os
import re
import subprocess
import time

import pytest

from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import expect_error, generate_bytes, requires_fuse, requires_root

pytestmark = requires_fuse

OTHER_USER_ID = 54321
FILE_COUNT = 96
FILE_BYTES = 256 << 10
# Neighbors in the listing are this many closes apart, so that the read-ahead in close order does not apply.
CLOSE_STRIDE = 37
# More than the 3 consecutive opens after which the mount fetches ahead.
RUN_LENGTH = 5


@pytest.fixture(scope="module")
def site(create_module_cluster):
    """Without North, a deleted name is free at once."""
    return create_module_cluster("--sites", 1)


@pytest.fixture(scope="module")
def writer(site):
    with open_mount(site) as mount:
        yield mount


@pytest.fixture
def reader(site):
    with open_mount(site) as mount:
        yield mount


def get_name(index):
    return f"frame-{index:03}"


def write_files(directory, file_bytes):
    for index in sorted(range(FILE_COUNT), key=lambda index: index * CLOSE_STRIDE % FILE_COUNT):
        (directory / get_name(index)).write_bytes(generate_bytes(file_bytes, index))
        (directory / get_name(index)).chmod(0o644)


@pytest.fixture(scope="module")
def large_files(writer):
    dataset = writer.create_dataset()
    write_files(dataset, FILE_BYTES)
    return writer.get_store_path(dataset)


def count_received_files(mount):
    """The bytes that the mount has received on its open connections, in units of FILE_BYTES."""
    sockets = subprocess.run(["ss", "-tipnHO"], capture_output=True, text=True, check=True, timeout=60).stdout
    return sum(map(int, re.findall(rf"pid={mount.process.pid},.*bytes_received:(\d+)", sockets))) / FILE_BYTES


def read_large_files(directory, indexes):
    for index in indexes:
        assert (directory / get_name(index)).read_bytes() == generate_bytes(FILE_BYTES, index)


def test_files_are_fetched_ahead_in_listing_order(reader, large_files):
    directory = reader.get_path(large_files)
    assert os.listdir(directory) == [get_name(index) for index in range(FILE_COUNT)]
    read_large_files(directory, range(3))
    wait_until(lambda: count_received_files(reader) >= 8, "the first 8 files are fetched", timeout_s=60)
    read_large_files(directory, range(3, FILE_COUNT))


def test_listings_and_opens_out_of_order_fetch_no_other_file(reader, large_files):
    directory = reader.get_path(large_files)
    subprocess.run(["ls", "-l", directory], check=True, capture_output=True, timeout=60)
    subprocess.run(["find", directory, "-size", "+1k"], check=True, capture_output=True, timeout=60)
    for name in os.listdir(directory):
        (directory / name).open("rb").close()
    assert count_received_files(reader) < 2
    os.listdir(directory)
    indexes = [0, 1, 40, 2, 3, 10]  # Files 1 and 40 are 3 closes apart.
    read_large_files(directory, indexes)
    # Slow servers can make the mount fetch the parity too.
    assert len(indexes) <= count_received_files(reader) < len(indexes) + 4


@contextlib.contextmanager
def switch_user(user_id):
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)


class Scanner:
    """Another user, who has listed a directory and reads its files in that order, as tar(1) does."""

    def __init__(self, descriptor):
        self.descriptor = descriptor
        self.index = 0

    def read_file(self, name):
        with switch_user(OTHER_USER_ID):
            with contextlib.suppress(FileNotFoundError):
                os.stat(name, dir_fd=self.descriptor)
            descriptor = os.open(name, os.O_RDONLY, dir_fd=self.descriptor)
        with open(descriptor, "rb") as file:
            return file.read()

    def iterate_prefetched_names(self):
        """Reads runs of files, and yields the name after each run."""
        while self.index + RUN_LENGTH < FILE_COUNT:
            for index in range(self.index, self.index + RUN_LENGTH):
                assert self.read_file(get_name(index)) == generate_bytes(100, index)
            self.index += RUN_LENGTH + 1
            yield get_name(self.index - 1)


@pytest.fixture
def directory(writer):
    path = writer.create_dataset() / "frames"
    path.mkdir()
    path.chmod(0o755)
    write_files(path, 100)
    return path


@pytest.fixture
def scanner(writer, reader, directory):
    path = reader.get_path(writer.get_store_path(directory))
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        assert len(os.listdir(descriptor)) == FILE_COUNT
        # The kernel may have got attributes with the listing. It drops them after 1 s, and then asks for each name.
        time.sleep(1.1)
        yield Scanner(descriptor)
    finally:
        os.close(descriptor)


@requires_root
def test_open_sees_the_permissions_of_a_file_that_was_fetched_ahead(directory, scanner):
    for name in scanner.iterate_prefetched_names():
        (directory / name).chmod(0o600)
        with expect_error(errno.EACCES):
            scanner.read_file(name)


@requires_root
def test_open_sees_the_removal_or_replacement_of_a_file_that_was_fetched_ahead(directory, scanner):
    for count, name in enumerate(scanner.iterate_prefetched_names()):
        (directory / name).unlink()
        if count % 3 == 0:
            with expect_error(errno.ENOENT):
                scanner.read_file(name)
            continue
        path = directory / (name if count % 3 == 1 else f"z-{name}")
        path.write_bytes(b"replacement")
        path.chmod(0o644)
        if path.name != name:
            (directory / name).symlink_to(path.name)
        assert scanner.read_file(name) == b"replacement"


@requires_root
def test_exclusive_create_sees_the_removal_of_a_file_that_was_fetched_ahead(directory, scanner):
    for name in scanner.iterate_prefetched_names():
        (directory / name).unlink()
        os.close(os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=scanner.descriptor))
