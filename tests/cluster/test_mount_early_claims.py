"""Creates that follow another in their directory, whose names the mount claims during the kernel's lookup."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import expect_error, requires_fuse

pytestmark = requires_fuse

ROUND_COUNT = 10


@pytest.fixture(scope="module")
def mounts(create_module_cluster):
    site = create_module_cluster("--sites", 1)
    with open_mount(site) as first, open_mount(site) as second:
        yield first, second


@pytest.fixture
def directories(mounts):
    """One directory, on each mount."""
    first, second = mounts
    directory = first.create_dataset() / "frames"
    directory.mkdir()
    return directory, second.get_path(first.get_store_path(directory))


def create_exclusively(path, content=b""):
    """Return whether the name was free."""
    try:
        with path.open("xb") as file:
            file.write(content)
        return True
    except FileExistsError:
        return False


def cause_unused_claim(path):
    """The lookup of the missing directory looks like that of a create."""
    assert create_exclusively(path.with_name(f"before-{path.name}"))
    with expect_error(errno.ENOENT):
        (path / "file").open("xb")


def test_unused_claim_ends_long_before_its_lease(directories):
    local, remote = directories
    for name in map(str, range(ROUND_COUNT)):
        cause_unused_claim(local / name)
        wait_until(lambda: create_exclusively(remote / name), f"{name} is free", timeout_s=40)


@pytest.mark.parametrize("make_name", [os.mkdir, os.mknod, lambda path: path.open("xb").close()])
def test_unused_claim_refuses_nothing_on_its_own_mount(directories, make_name):
    for index in range(ROUND_COUNT):
        cause_unused_claim(directories[0] / str(index))
        make_name(directories[0] / str(index))


def test_open_file_is_renamed_to_a_name_with_an_unused_claim(directories):
    local, remote = directories
    for name in map(str, range(ROUND_COUNT)):
        with (local / f"open-{name}").open("xb") as file:
            file.write(name.encode())
            cause_unused_claim(local / name)
            os.rename(file.name, local / name)
        assert (remote / name).read_bytes() == name.encode()


def test_create_follows_a_replaced_directory(directories):
    local, remote = directories
    for index in range(ROUND_COUNT):
        assert create_exclusively(local / "first")
        remote.rename(remote.with_name(f"former-{index}"))
        remote.mkdir()
        with (local / "second").open("xb"):
            assert not create_exclusively(remote / "second")
        assert os.listdir(remote) == ["second"]
        (local / "second").unlink()


def test_each_name_is_created_once_by_two_mounts(directories):
    names = [str(index) for index in range(100)]

    def create_files(directory):
        assert create_exclusively(directory / f"first-{directories.index(directory)}")
        return {name for name in names if create_exclusively(directory / name, bytes(directory))}

    with ThreadPoolExecutor(2) as pool:
        created_names = list(pool.map(create_files, directories))
    assert sorted([*created_names[0], *created_names[1]]) == sorted(names)
    for directory, own_names in zip(directories, created_names):
        assert all((directories[0] / name).read_bytes() == bytes(directory) for name in own_names)
