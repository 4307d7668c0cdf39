"""A call reaches the entry that the kernel has checked, or fails without effect, also right after another host has
given its path to another entry."""

import contextlib
import errno
import os
import time

import pytest

from cli_helpers import make_dataset_path
from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import expect_error, get_stat_error, requires_fuse

pytestmark = requires_fuse

DIRECTORY_CALLS = {
    "open": lambda descriptor: os.close(os.open("file", os.O_RDONLY, dir_fd=descriptor)),
    "create": lambda descriptor: os.close(os.open("new", os.O_WRONLY | os.O_CREAT, dir_fd=descriptor)),
    "list": os.listdir,
    "mkdir": lambda descriptor: os.mkdir("new", dir_fd=descriptor),
    "symlink": lambda descriptor: os.symlink("target", "new", dir_fd=descriptor),
    "unlink": lambda descriptor: os.unlink("file", dir_fd=descriptor),
    "rmdir": lambda descriptor: os.rmdir("empty", dir_fd=descriptor),
    "rename": lambda descriptor: os.rename("file", "new", src_dir_fd=descriptor, dst_dir_fd=descriptor),
    "chmod": lambda descriptor: os.fchmod(descriptor, 0o777),
}


@pytest.fixture(scope="module")
def mounts(shared_cluster):
    with open_mount(shared_cluster) as first, open_mount(shared_cluster) as second:
        yield first, second


def create_dataset(cluster, mounts, is_staging=True):
    """Return one new dataset as each of the mounts shows it."""
    dataset_path = make_dataset_path()
    cluster.run_command(*(["stage"] if is_staging else ["mkdir", "-p"]), dataset_path)
    return [mount.get_path(dataset_path) for mount in mounts]


@contextlib.contextmanager
def open_descriptor(path, flags=os.O_RDONLY):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def fill_directory(directory):
    directory.mkdir(mode=0o700)
    (directory / "empty").mkdir()
    (directory / "file").write_bytes(b"content")


@pytest.mark.parametrize("is_staging", [False, True])
def test_calls_on_a_replaced_directory_change_nothing(shared_cluster, mounts, is_staging):
    first, second = create_dataset(shared_cluster, mounts, is_staging)
    for name, call in DIRECTORY_CALLS.items():
        fill_directory(second / name)
        fill_directory(second / f"{name}.next")
        with open_descriptor(first / name) as descriptor:
            for child_name in ("file", "empty"):
                os.stat(child_name, dir_fd=descriptor)
            (second / name).rename(second / f"{name}.old")
            (second / f"{name}.next").rename(second / name)
            with expect_error(errno.ESTALE):
                call(descriptor)
        assert sorted(os.listdir(first / name)) == ["empty", "file"], name
        assert (first / name).stat().st_mode == 0o40700, name


def test_absolute_path_reaches_the_directory_that_has_it_now(shared_cluster, mounts):
    first, second = create_dataset(shared_cluster, mounts)
    fill_directory(first / "current")
    (second / "current").rename(second / "old")
    fill_directory(second / "current")
    (first / "current/file").unlink()
    assert os.listdir(second / "current") == ["empty"] and (second / "old/file").exists()


def test_directory_that_was_removed_here_keeps_its_attributes(shared_cluster, mounts):
    first, _ = create_dataset(shared_cluster, mounts)
    (first / "removed").mkdir()
    with open_descriptor(first / "removed") as descriptor:
        (first / "removed").rmdir()
        assert os.fstat(descriptor).st_nlink == 0
        assert os.listdir(f"/proc/self/fd/{descriptor}") == []


def test_descriptor_changes_and_links_its_file_after_another_host_has_renamed_it(shared_cluster, mounts):
    first, second = create_dataset(shared_cluster, mounts)
    (first / "log").write_bytes(b"old")
    with open_descriptor(first / "log") as descriptor:
        (second / "log").rename(second / "rotated")
        (second / "log").write_bytes(b"new")
        mode = (second / "log").stat().st_mode
        os.fchmod(descriptor, 0o400)
        with open_descriptor(first) as directory:
            os.link(f"/proc/self/fd/{descriptor}", "link", dst_dir_fd=directory, follow_symlinks=True)
    assert [(second / name).stat().st_mode for name in ("rotated", "log")] == [0o100400, mode]
    assert (second / "link").read_bytes() == b"old"


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR])
@pytest.mark.parametrize("remover_index", [0, 1])
def test_descriptor_changes_the_attributes_of_its_unlinked_file(shared_cluster, mounts, flags, remover_index):
    paths = [dataset / "file" for dataset in create_dataset(shared_cluster, mounts)]
    paths[0].write_bytes(b"old")
    for name in ("user.kept", "user.removed"):
        os.setxattr(paths[0], name, b"1")
    with open_descriptor(paths[0], flags) as descriptor:
        paths[remover_index].unlink()
        paths[remover_index].write_bytes(b"new")
        new_status = paths[1].stat()
        os.fchown(descriptor, 1001, 1002)
        os.fchmod(descriptor, 0o400)
        os.utime(descriptor, (5, 7))
        os.setxattr(descriptor, "user.added", b"2")
        os.removexattr(descriptor, "user.removed")
        time.sleep(1.1)  # Cached attributes expire.
        status = os.fstat(descriptor)
        assert (status.st_mode, status.st_uid, status.st_gid, status.st_mtime) == (0o100400, 1001, 1002, 7)
        assert sorted(os.listxattr(descriptor)) == ["user.added", "user.kept"]
        assert os.read(descriptor, 9) == b"old"
    assert paths[1].stat() == new_status and os.listxattr(paths[1]) == []


def test_link_of_a_replaced_descriptor_never_links_the_replacement(shared_cluster, mounts):
    first, second = create_dataset(shared_cluster, mounts)
    (first / "file").write_bytes(b"old")
    (second / "next").write_bytes(b"new")
    with open_descriptor(first) as directory, open_descriptor(first / "file") as descriptor:
        (second / "next").rename(second / "file")
        for _ in range(3):
            with pytest.raises(OSError) as failure:
                os.link(f"/proc/self/fd/{descriptor}", "link", dst_dir_fd=directory, follow_symlinks=True)
            assert failure.value.errno in (errno.ESTALE, errno.ENOENT)
            (first / "file").stat()
    assert os.listdir(second) == ["file"]


def test_rest_of_an_old_listing_does_not_cache_a_deleted_name(shared_cluster, mounts, tmp_path):
    first, second = create_dataset(shared_cluster, mounts, is_staging=False)
    names = [f"{index:0200}" for index in range(300)]
    for name in names:
        (tmp_path / name).touch()
    shared_cluster.run_command("put", "-r", tmp_path, mounts[0].get_store_path(first / "many"))
    (second / "clock").touch()
    with os.scandir(first / "many") as entries:
        next(entries)
        (second / "many" / names[-1]).unlink()
        (first / "clock").stat()
        (second / "clock").unlink()
        wait_until(lambda: get_stat_error(first / "clock") == errno.ENOENT, "cached names have expired")
        errors = [get_stat_error(first / "many" / entry.name) for entry in entries]
    assert errors == [0] * 298 + [errno.ENOENT]
