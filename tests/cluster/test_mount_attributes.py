"""Inode numbers, times and inherited permissions of the mount, and replies of many buffers."""

import os
import stat
import subprocess

import boto3
import botocore.config
import pytest

from cli_helpers import make_dataset_path
from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import generate_bytes, requires_fuse, requires_root

pytestmark = requires_fuse

OWNER_ID, GROUP_ID, OTHER_ID = 54321, 777, 54322


@pytest.fixture(scope="module")
def mounts(shared_cluster):
    """The writer's mount, that of another host at the primary site, and North's."""
    with open_mount(shared_cluster) as writer, open_mount(shared_cluster) as other:
        with open_mount(shared_cluster, site="north") as north:
            yield writer, other, north


@pytest.fixture(scope="module")
def s3_client(shared_cluster):
    description = shared_cluster.read_description()
    return boto3.client(
        "s3",
        endpoint_url=shared_cluster.get_servers()[0].s3_endpoint,
        aws_access_key_id=description["access_key"],
        aws_secret_access_key=description["secret_key"],
        region_name="local",
        config=botocore.config.Config(proxies={}),
    )


def get_times(path):
    status = path.stat()
    return status.st_mtime_ns, status.st_ctime_ns


def wait_for_times(mounts, store_path, expected_times):
    paths = [mount.get_path(store_path) for mount in mounts]
    wait_until(lambda: all(get_times(path) == expected_times for path in paths), f"{store_path} has its times", 60)


def can_read(path, user_id, group_id):
    options = {"user": user_id, "group": group_id, "extra_groups": [], "capture_output": True}
    return subprocess.run(["cat", path], **options).returncode == 0


def test_inode_numbers_are_distinct_and_equal_on_every_mount(shared_cluster, mounts):
    dataset = mounts[0].create_dataset()
    store_path = mounts[0].get_store_path(dataset)
    numbers = {}
    for name in map(str, range(20)):
        with open(dataset / f"{name}.tmp", "wb") as file:
            numbers[name] = os.fstat(file.fileno()).st_ino
        os.rename(dataset / f"{name}.tmp", dataset / name)
    (dataset / "directory").mkdir()
    shared_cluster.put_bytes(f"{store_path}/put", b"content")
    numbers |= {name: (dataset / name).stat().st_ino for name in ("directory", "put")}
    assert len(set(numbers.values())) == len(numbers)
    shared_cluster.run_command("wait", store_path, "--remote-safe")
    for mount in mounts:
        assert {entry.name: entry.inode() for entry in os.scandir(mount.get_path(store_path))} == numbers
        assert {name: (mount.get_path(store_path) / name).stat().st_ino for name in numbers} == numbers


@pytest.mark.parametrize("relative_path", ["", "/directory"])
def test_directory_times_advance_with_every_change_of_its_names(shared_cluster, mounts, relative_path):
    store_path = mounts[0].get_store_path(mounts[0].create_dataset()) + relative_path
    directory = mounts[0].get_path(store_path)
    directory.mkdir(exist_ok=True)
    shared_cluster.run_command("wait", store_path, "--remote-safe")
    for change in [
        lambda: (directory / "a").write_bytes(b"content"),
        lambda: (directory / "a").rename(directory / "b"),
        (directory / "b").unlink,
        (directory / "child").mkdir,
        (directory / "child").rmdir,
    ]:
        previous_times = get_times(directory)
        change()
        assert min(get_times(directory)) > max(previous_times)
    wait_for_times(mounts, store_path, get_times(directory))

    os.utime(directory, ns=(1, 2))
    previous_times = get_times(directory)
    assert previous_times[0] == 2
    wait_for_times(mounts, store_path, previous_times)
    shared_cluster.put_bytes(f"{store_path}/put", b"content")
    wait_until(lambda: min(get_times(directory)) > max(previous_times), "the put is visible", 60)
    wait_for_times(mounts, store_path, get_times(directory))


def test_change_time_of_a_file_advances_and_its_modification_time_stays(shared_cluster, mounts):
    path = mounts[0].create_dataset() / "a"
    path.write_bytes(b"content")
    created_times = get_times(path)
    path = path.rename(path.with_name("b"))
    renamed_times = get_times(path)
    path.chmod(0o440)
    times = get_times(path)
    assert times[0] == created_times[0] and times[1] > renamed_times[1] > created_times[1]
    shared_cluster.run_command("wait", mounts[0].get_store_path(path), "--remote-safe")
    wait_for_times(mounts, mounts[0].get_store_path(path), times)


@requires_root
def test_entries_without_an_owner_follow_their_directory(shared_cluster, mounts, s3_client, tmp_path):
    mount, _, north = mounts
    store_path = make_dataset_path()
    (tmp_path / "put").write_bytes(b"content")
    (tmp_path / "put").chmod(0o644)
    shared_cluster.run_command("put", tmp_path / "put", f"{store_path}/raw/")
    shared_cluster.put_bytes(f"{store_path}/raw/stream", b"content")
    bucket, prefix = store_path.lstrip("/").split("/", 1)
    s3_client.put_object(Bucket=bucket, Key=f"{prefix}/raw/object", Body=b"content")
    paths = [mount.get_path(f"{store_path}/raw/{name}") for name in ("put", "stream", "object")]
    assert not any(can_read(path, OWNER_ID, GROUP_ID) for path in paths)

    os.chown(mount.get_path(store_path), OWNER_ID, GROUP_ID)
    mount.get_path(store_path).chmod(0o755)
    shared_cluster.run_command("wait", store_path.rsplit("/", 1)[0], "--remote-safe")
    for path in [*paths, north.get_path(f"{store_path}/raw/object")]:
        wait_until(lambda path=path: path.stat().st_uid == OWNER_ID, f"{path} has the directory's owner", 60)
        assert can_read(path, OWNER_ID, OTHER_ID) and can_read(path, OTHER_ID, GROUP_ID)
        assert not can_read(path, OTHER_ID, OTHER_ID)

    paths[0].chmod(0o644)
    assert can_read(paths[0], OTHER_ID, OTHER_ID)
    (mount.get_path(store_path) / "other").mkdir()
    moved = paths[1].rename(mount.get_path(store_path) / "other/stream")
    assert (moved.stat().st_uid, stat.S_IMODE(moved.stat().st_mode)) == (OWNER_ID, 0o640)
    with open_mount(shared_cluster, "-o", "umask=0") as open_to_all:
        assert can_read(open_to_all.get_path(f"{store_path}/raw/object"), OTHER_ID, OTHER_ID)


def test_object_of_small_parts_is_read(shared_cluster, s3_client):
    part_bytes, part_count = 2048, 512
    content, store_path = generate_bytes(part_bytes * part_count), f"{make_dataset_path()}/parts"
    shared_cluster.put_bytes(f"{store_path}.first", b"")
    target = dict(zip(("Bucket", "Key"), store_path.lstrip("/").split("/", 1)))
    target["UploadId"] = s3_client.create_multipart_upload(**target)["UploadId"]

    def upload_part(index):
        body = content[index * part_bytes : (index + 1) * part_bytes]
        return {
            "PartNumber": index + 1,
            "ETag": s3_client.upload_part(**target, PartNumber=index + 1, Body=body)["ETag"],
        }

    # In order, so that the rows are adjacent and form one span, which is delivered as one buffer for each cell.
    parts = [upload_part(index) for index in range(part_count)]
    s3_client.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})
    # A mount of its own, because only its end releases a reader that has no reply.
    with open_mount(shared_cluster) as mount:
        command = ["dd", f"if={mount.get_path(store_path)}", "bs=1M", "iflag=direct", "status=none"]
        reader = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert reader.communicate(timeout=45)[0] == content
