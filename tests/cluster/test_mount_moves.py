"""A move to another dataset copies and then removes. It must neither lose bytes nor hide that data is incomplete."""

import errno
import os
import shutil
import signal
import subprocess

import pytest

from cli_helpers import make_dataset_path
from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import expect_error, make_python_command, requires_fuse

pytestmark = requires_fuse

TIMEOUT_S = 120
SHUTIL_COMMAND = make_python_command("import shutil, sys; shutil.move(*sys.argv[1:])")
# Waits for a line of input between the copy and the removal.
PAUSING_PROGRAM = """
import shutil, sys
remove_tree = shutil.rmtree
def remove_tree_after_input(path):
    input("copied\\n")
    remove_tree(path, ignore_errors=True)
shutil.rmtree = remove_tree_after_input
shutil.move(*sys.argv[1:])
"""
with_each_mover = pytest.mark.parametrize("mover", [["mv"], SHUTIL_COMMAND], ids=["mv", "shutil"])
with_each_dataset_kind = pytest.mark.parametrize("is_staging", [False, True], ids=["ordinary", "staging"])


@pytest.fixture(scope="module")
def mounts(shared_cluster):
    with open_mount(shared_cluster) as first, open_mount(shared_cluster) as second:
        yield first, second


def create_source(cluster, mounts, is_staging=False):
    """Return a new dataset with two files as each mount shows it, and a free name beside it on the first mount."""
    dataset_path = make_dataset_path()
    if is_staging:
        cluster.run_command("stage", dataset_path)
    source, other_source = (mount.get_path(dataset_path) for mount in mounts)
    (source / "raw").mkdir(parents=True)
    for name in ("first", "raw/second"):
        (source / name).write_text(name)
    return source, other_source, source.with_name(f"{source.name}_moved")


def read_tree(root):
    return {str(path.relative_to(root)): path.read_text() for path in root.rglob("*") if path.is_file()}


def is_open_file(path):
    try:
        return os.getxattr(path, "user.paldera.open") == b"true"
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ESTALE):
            raise
        return False


def run_mover(mover, source, target):
    return subprocess.run([*mover, source, target], timeout=TIMEOUT_S).returncode


@with_each_mover
@with_each_dataset_kind
@pytest.mark.parametrize("is_target_directory", [False, True])
def test_move_of_closed_files_succeeds(shared_cluster, mounts, mover, is_staging, is_target_directory):
    source, _, target = create_source(shared_cluster, mounts, is_staging)
    (source / "link").symlink_to("first")
    if is_staging:
        os.link(source / "first", source / "raw/hard_link")
        shared_cluster.run_command("stage", mounts[0].get_store_path(target))
    expected_tree = read_tree(source)
    is_existing = is_staging or is_target_directory
    if is_existing:
        target.mkdir(exist_ok=True)
    assert run_mover(mover, source, target) == 0
    assert read_tree(target / source.name if is_existing else target) == expected_tree
    assert not source.exists()


@with_each_mover
@pytest.mark.parametrize("name", ["", "raw", "raw/open"])
@with_each_dataset_kind
def test_move_keeps_a_file_that_is_open_for_writing(shared_cluster, mounts, mover, name, is_staging):
    source, _, target = create_source(shared_cluster, mounts, is_staging)
    target.mkdir()
    with open(source / "raw/open", "wb", buffering=0) as file:
        file.write(b"before, ")
        os.fsync(file.fileno())
        assert run_mover(mover, source / name, target) != 0
        file.write(b"after")
    assert read_tree(source) == {"first": "first", "raw/second": "raw/second", "raw/open": "before, after"}
    assert not list(target.rglob("open"))


@with_each_dataset_kind
def test_move_keeps_what_another_host_changes_after_the_copy(shared_cluster, mounts, is_staging):
    source, other_source, target = create_source(shared_cluster, mounts, is_staging)
    for name in ("appended", "reopened"):
        (source / name).write_text("old")
    command = [*make_python_command(PAUSING_PROGRAM), source, target]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mover:
        assert mover.stdout.readline() == b"copied\n"
        (other_source / "new_directory").mkdir()
        expected_tree = {"raw/new": "new", "new_directory/new": "new"}
        if is_staging:
            expected_tree["appended"] = "old, new"
        for name, content in expected_tree.items():
            (other_source / name).write_text(content)
        name = "reopened" if is_staging else "raw/created"
        with open(other_source / name, "r+" if is_staging else "w") as file:
            mover.communicate(b"\n", timeout=TIMEOUT_S)
            file.write("new")
    assert read_tree(other_source) == expected_tree | {name: "new"}
    assert read_tree(target) == {"first": "first", "raw/second": "raw/second", "appended": "old", "reopened": "old"}


@with_each_mover
@with_each_dataset_kind
def test_move_does_not_drop_the_mark_of_an_incomplete_file(shared_cluster, mounts, mover, is_staging):
    source, _, target = create_source(shared_cluster, mounts, is_staging)
    program = (
        "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'half'); os.kill(os.getpid(), 9)"
    )
    writer = subprocess.run([*make_python_command(program), source / "killed"], timeout=TIMEOUT_S)
    assert writer.returncode == -signal.SIGKILL
    wait_until(lambda: not is_open_file(source / "killed"), "the mount has released the killed writer's file")
    wait_until(lambda: "half" in read_tree(source).values(), "the killed writer's file is recovered")
    expected_tree = read_tree(source)
    assert run_mover(mover, source, target) != 0
    assert read_tree(source) == expected_tree
    assert "half" not in read_tree(target).values()


@with_each_mover
def test_move_does_not_drop_the_state_of_an_aborted_dataset(shared_cluster, mounts, mover):
    source, _, target = create_source(shared_cluster, mounts)
    shared_cluster.run_command("finish", "--aborted", mounts[0].get_store_path(source))
    assert run_mover(mover, source, target) != 0
    assert len(read_tree(source)) == 2
    assert not target.exists()


def test_process_can_remove_its_source_after_a_failed_rename(shared_cluster, mounts):
    source, _, target = create_source(shared_cluster, mounts)
    target.mkdir()
    for name in ("first", "raw"):
        with expect_error(errno.EXDEV):
            (source / name).rename(target / name)
    (source / "first").unlink()
    (source / "raw/second").unlink()
    (source / "raw").rmdir()


@with_each_dataset_kind
def test_move_to_a_missing_parent_keeps_an_open_file_and_succeeds_after_its_close(shared_cluster, mounts, is_staging):
    source, _, target = create_source(shared_cluster, mounts, is_staging)
    with open(source / "open", "wb", buffering=0) as file:
        file.write(b"before, ")
        os.fsync(file.fileno())
        assert run_mover(SHUTIL_COMMAND, source, target / "failed") != 0
        file.write(b"after")
    assert not list(target.rglob("open"))
    assert run_mover(SHUTIL_COMMAND, f"{source}/", target / "missing/moved") == 0
    assert read_tree(target / "missing/moved") == {
        "first": "first",
        "raw/second": "raw/second",
        "open": "before, after",
    }
    assert not source.exists()


def test_move_to_a_missing_parent_keeps_a_file_that_is_created_after_the_copy(shared_cluster, mounts):
    source, other_source, target = create_source(shared_cluster, mounts)
    command = [*make_python_command(PAUSING_PROGRAM), source, target / "moved"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mover:
        assert mover.stdout.readline() == b"copied\n"
        (other_source / "new").write_text("new")
        mover.communicate(b"\n", timeout=TIMEOUT_S)
    assert read_tree(other_source) == {"new": "new"}


def test_move_to_a_missing_parent_keeps_an_aborted_dataset(shared_cluster, mounts):
    source, _, target = create_source(shared_cluster, mounts)
    shared_cluster.run_command("finish", "--aborted", mounts[0].get_store_path(source))
    assert run_mover(SHUTIL_COMMAND, source, target / "moved") != 0
    assert len(read_tree(source)) == 2
    assert not target.exists()


@with_each_mover
def test_refused_move_keeps_the_existing_target(shared_cluster, mounts, mover):
    source, _, _ = create_source(shared_cluster, mounts, is_staging=True)
    target, _, _ = create_source(shared_cluster, mounts, is_staging=True)
    expected_tree = read_tree(target)
    with open(source / "open", "wb", buffering=0) as file:
        file.write(b"new")
        assert run_mover(mover, source / "open", target / "first") != 0
    assert read_tree(target) == expected_tree


def test_process_can_copy_an_aborted_dataset_after_its_refused_rename(shared_cluster, mounts):
    source, _, target = create_source(shared_cluster, mounts)
    shared_cluster.run_command("finish", "--aborted", mounts[0].get_store_path(source))
    with expect_error(errno.EPERM):
        source.rename(target)
    assert sorted(os.listdir(source)) == ["first", "raw"]
    copy = shutil.copytree(source, source.with_name(f"{source.name}_copy"))
    assert read_tree(copy) == {"first": "first", "raw/second": "raw/second"}


def test_process_is_no_mover_if_it_only_lists_its_source(shared_cluster, mounts):
    source, _, _ = create_source(shared_cluster, mounts)
    target = source / "missing/raw"
    assert not target.exists()
    with expect_error(errno.ENOENT):
        (source / "raw").rename(target)
    assert os.listdir(source / "raw") == ["second"]
    (source / "raw/later").write_text("later")
    shutil.rmtree(source / "raw")
