"""Refusals, attributes, permissions, listings and the read path of the mount."""

import errno
import fcntl
import mmap
import os
import random
import subprocess

import pytest

from cli_helpers import make_dataset_path
from local_cluster import make_environment, make_key_variables, wait_until
from local_mount import open_mount
from mount_helpers import expect_error, generate_bytes, requires_fuse, requires_root, wait_for_file

pytestmark = requires_fuse

OTHER_USER_ID = 54321
MIB = 1 << 20


@pytest.fixture(scope="module")
def mount(shared_cluster):
    with open_mount(shared_cluster) as primary:
        yield primary


@pytest.fixture(scope="module")
def north(shared_cluster):
    with open_mount(shared_cluster, site="north") as replica:
        yield replica


def test_changes_to_a_closed_file_are_refused_and_logged(mount):
    dataset = mount.create_dataset()
    path = dataset / "closed"
    path.write_bytes(b"original")
    (dataset / "other").write_bytes(b"other")
    changes = [
        *[lambda mode=mode: open(path, mode) for mode in ("wb", "ab", "r+b")],
        lambda: os.open(path, os.O_RDONLY | os.O_TRUNC),
        lambda: os.truncate(path, 1),
        lambda: os.rename(dataset / "other", path),
        lambda: os.link(path, dataset / "closed-link"),
        lambda: os.mkfifo(dataset / "closed-fifo"),
    ]
    for count, change in enumerate(changes, 1):
        with expect_error(errno.EPERM):
            change()
        assert mount.read_log().count(mount.get_store_path(path)) == count
    assert mount.read_log().count("`paldera stage`") == len(changes) - 1
    assert path.read_bytes() == b"original"
    assert sorted(os.listdir(dataset)) == ["closed", "other"]


def test_rename_out_of_a_dataset_is_exdev_and_mv_copies(mount):
    source, target = mount.create_dataset(), mount.create_dataset()
    with open(source / "file", "wb") as file, expect_error(errno.EBUSY):
        file.write(b"content")
        os.rename(source / "file", target / "file")
    for old_path, new_path in [(source / "file", target / "file"), (source, source.with_name("renamed"))]:
        with expect_error(errno.EXDEV):
            os.rename(old_path, new_path)
    subprocess.run(["mv", source / "file", target], check=True)
    assert (target / "file").read_bytes() == b"content" and os.listdir(source) == []


def test_create_is_refused_in_a_finished_dataset_and_outside_the_grant(shared_cluster, mount):
    finished, granted = mount.create_dataset(), mount.create_dataset()
    (finished / "file").write_bytes(b"content")
    assert os.getxattr(finished, "user.paldera.dataset_state") == b"open"
    shared_cluster.run_command("finish", mount.get_store_path(finished), "--aborted")
    assert os.getxattr(finished, "user.paldera.dataset_state") == b"aborted"
    with expect_error(errno.EPERM):
        os.open(finished / "late", os.O_WRONLY | os.O_CREAT)

    key = shared_cluster.run_json_command("key", "create", "--read", mount.get_store_path(granted))
    environment = make_environment(make_key_variables(key))
    with open_mount(shared_cluster, env=environment) as restricted:
        with expect_error(errno.EACCES):
            os.open(restricted.get_path(mount.get_store_path(granted / "new")), os.O_WRONLY | os.O_CREAT)
        with expect_error(errno.EACCES):
            restricted.get_path(mount.get_store_path(finished / "file")).read_bytes()


def test_second_host_to_close_a_name_gets_eperm(shared_cluster, mount):
    path = mount.create_dataset() / "file"
    with expect_error(errno.EPERM), open(path, "wb") as file:
        file.write(b"second")
        shared_cluster.put_bytes(mount.get_store_path(path), b"first")
    assert path.read_bytes() == b"first"
    assert wait_for_file(path.parent / ".recovered/file") == b"second"


def test_open_never_shows_a_replaced_file(shared_cluster, mount):
    path = mount.create_dataset() / "file"
    path.write_bytes(b"old bytes")
    with open_mount(shared_cluster) as other:
        other_path = other.get_path(mount.get_store_path(path))
        for content in (b"new bytes", b"other size"):
            other_path.read_bytes()
            path.unlink()
            shared_cluster.run_command("wait", mount.get_store_path(path.parent), "--remote-safe")
            path.write_bytes(content)
            assert other_path.read_bytes() == content


def test_extended_attributes_match_stat_and_are_replicated(shared_cluster, mount, north):
    path = mount.create_dataset() / "file"
    store_path = mount.get_store_path(path)
    with open(path, "wb") as file:
        file.write(b"content")
        os.setxattr(file.fileno(), "user.sample", b"lysozyme")
        os.setxattr(file.fileno(), "user.removed", b"")
    os.removexattr(path, "user.removed")
    os.setxattr(path, "user.energy", b"\x00\xff", os.XATTR_CREATE)
    for error_number, name, value, flags in [
        (errno.EEXIST, "user.energy", b"", os.XATTR_CREATE),
        (errno.ENODATA, "user.removed", b"", os.XATTR_REPLACE),
        (errno.EPERM, "user.paldera.checksum", b"", 0),
        (errno.E2BIG, "user.large", bytes(40_000), 0),
    ]:
        with expect_error(error_number):
            os.setxattr(path, name, value, flags)
    shared_cluster.run_command("wait", mount.get_store_path(path.parent), "--remote-safe")
    entry = shared_cluster.run_json_command("stat", store_path)
    for view in (path, north.get_path(store_path)):
        stored = {name: os.getxattr(view, name) for name in os.listxattr(view)}
        assert stored == {"user.sample": b"lysozyme", "user.energy": b"\x00\xff"}
        computed = [
            os.getxattr(view, f"user.paldera.{name}").decode() for name in ("checksum", "sequence", "remote_safe")
        ]
        assert computed == [entry["checksum"], str(entry["sequence"]), "true"]


@requires_root
def test_kernel_enforces_owner_and_mode_at_both_sites(shared_cluster, mount, north):
    def run_as_other_user(script, directory):
        options = {"user": OTHER_USER_ID, "group": OTHER_USER_ID, "extra_groups": [], "capture_output": True}
        return subprocess.run(["sh", "-ec", script], cwd=directory, **options).returncode

    dataset = mount.create_dataset()
    for name, mode in [("public", 0o644), ("secret", 0o600)]:
        (dataset / name).write_bytes(b"content")
        (dataset / name).chmod(mode)
    (dataset / "shared").mkdir()
    os.chown(dataset / "shared", OTHER_USER_ID, 777)
    (dataset / "shared").chmod(0o2775)
    scripts = ["echo > new", "chmod 666 public", "rm -f public", "cat secret"]
    assert 0 not in [run_as_other_user(script, dataset) for script in scripts]
    assert run_as_other_user("cat public; echo own > shared/own", dataset) == 0
    shared_cluster.run_command("wait", mount.get_store_path(dataset), "--remote-safe")
    replica = north.get_path(mount.get_store_path(dataset))
    assert ((replica / "shared/own").stat().st_uid, (replica / "shared/own").stat().st_gid) == (OTHER_USER_ID, 777)
    assert run_as_other_user("cat public", replica) == 0 and run_as_other_user("cat secret", replica) != 0


def test_close_releases_flock_before_the_next_attempt(mount):
    path = mount.create_dataset() / "file"
    path.write_bytes(b"content")
    for _ in range(200):
        with open(path, "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            assert file.read() == b"content"


def test_flock_excludes_other_descriptors(mount):
    path = mount.create_dataset() / "file"
    with open(path, "wb") as writer, open(path, "rb") as reader:
        fcntl.flock(writer, fcntl.LOCK_EX)
        with expect_error(errno.EAGAIN):
            fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        writer.write(b"content")
        writer.close()
        fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert reader.read() == b"content"


def test_ranges_and_mappings_of_a_deleted_file(shared_cluster, mount):
    content, store_path = generate_bytes(20 * MIB + 17), f"{make_dataset_path()}/file"
    shared_cluster.put_bytes(store_path, content)
    generator = random.Random(1)
    with open(mount.get_path(store_path), "rb", buffering=0) as file:
        mount.get_path(store_path).unlink()
        for _ in range(30):
            offset, size = generator.randrange(len(content) + 100), generator.randrange(1, 400_000)
            assert os.pread(file.fileno(), size, offset) == content[offset : offset + size]
        with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            assert mapping[:] == content


def test_files_read_in_order_have_their_own_bytes(mount, north):
    dataset = mount.create_dataset()
    contents = [generate_bytes(100_000 * (index % 4) ** 3 + 1, index) for index in range(40)]
    for index, content in enumerate(contents):
        (dataset / str(index)).write_bytes(content)
    replica = north.get_path(mount.get_store_path(dataset))
    wait_for_file(replica / "39")
    for view in (dataset, replica):
        assert all((view / str(index)).read_bytes() == content for index, content in enumerate(contents))


def test_listing_is_one_snapshot_and_exceeds_the_node_table(shared_cluster, tmp_path):
    names = {f"frame-{index:05}" for index in range(6000)}
    for name in names:
        (tmp_path / name).touch()
    store_path = make_dataset_path()
    shared_cluster.run_command("put", "-r", tmp_path, store_path)
    with open_mount(shared_cluster, "-o", "memory_budget=16MiB") as small:
        dataset = small.get_path(store_path)
        with os.scandir(dataset) as entries:
            listed = [next(entries).name]
            (dataset / "later").touch()
            listed += [entry.name for entry in entries if entry.stat().st_size == 0]
        assert sorted(listed) == sorted(names)
        assert set(os.listdir(dataset)) == names | {"later"}


def test_random_writer_of_a_file_larger_than_the_memory_budget(shared_cluster):
    block_count, block = 256, generate_bytes(MIB - 4)
    order = random.Random(1).sample(range(block_count), block_count)
    with open_mount(shared_cluster, "-o", "memory_budget=32MiB") as small:
        path = small.create_dataset() / "file"
        initial_bytes = small.read_peak_memory_bytes()
        with open(path, "wb", buffering=0) as file:
            for index in order:
                os.pwrite(file.fileno(), index.to_bytes(4, "big") + block, index * MIB)
        with open(path, "rb") as file:
            assert all(file.read(MIB) == index.to_bytes(4, "big") + block for index in range(block_count))
        assert small.read_peak_memory_bytes() - initial_bytes < 96 * MIB


def count_cached_bytes(path):
    return int(subprocess.run(["fincore", "-bno", "RES", path], capture_output=True, check=True).stdout)


def test_only_the_first_pass_over_a_large_file_bypasses_the_page_cache(shared_cluster):
    content, store_path = generate_bytes(40 * MIB + 123), f"{make_dataset_path()}/file"
    shared_cluster.put_bytes(store_path, content)
    with open_mount(shared_cluster, "-o", "direct_read_size=32MiB") as direct:
        path = direct.get_path(store_path)
        with open(path, "rb", buffering=0) as file:
            for offset, size in [(5, 1), (3 * MIB - 7, 2 * MIB), (len(content) - 9, 4096), (len(content) + 1, 1)]:
                assert os.pread(file.fileno(), size, offset) == content[offset : offset + size]
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                assert mapping[-4096:] == content[-4096:]
        assert path.read_bytes() == content
        assert count_cached_bytes(path) < len(content) / 2
        assert path.read_bytes() == content
        assert count_cached_bytes(path) >= len(content)


def test_statfs_reports_the_capacity(mount):
    usage = wait_until(lambda: os.statvfs(mount.root).f_blocks and os.statvfs(mount.root), "servers report their load")
    assert 0 < usage.f_bavail <= usage.f_blocks and usage.f_namemax == 255


def test_reader_of_an_open_file_sees_overwrites_through_another_descriptor(mount):
    dataset = mount.create_dataset()
    with open(dataset / "file", "wb", buffering=0) as writer, open(dataset / "file", "rb", buffering=0) as reader:
        for content in (b"a" * 8192, b"b" * 8192):
            os.pwrite(writer.fileno(), content, 0)
            assert os.pread(reader.fileno(), len(content), 0) == content


def test_mapping_and_descriptor_of_an_open_file_see_the_changes_of_each_other(shared_cluster, mount):
    path = mount.create_dataset() / "file"
    with open(path, "w+b", buffering=0) as file:
        file.write(b"a" * 8192)
        with mmap.mmap(file.fileno(), 8192) as mapping:
            mapping[10:12] = b"bb"
            assert os.pread(file.fileno(), 4, 9) == b"abba"
            mapping[12:13] = b"c"
            os.pwrite(file.fileno(), b"d", 13)
            assert mapping[9:15] == b"abbcda"
    assert shared_cluster.get_bytes(mount.get_store_path(path)) == b"a" * 10 + b"bbcd" + b"a" * 8178
