"""At a promoted site, a name that the lost primary may have had is an error for every key.

Writers on the mount and S3 test a name before they create it, so they continue after `--finish-directories`.
"""

import contextlib
import errno
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from local_cluster import make_key_variables
from local_mount import open_mount
from s3_scenarios import create_s3_client, get_http_status
from two_site_scenarios import lose_primary, open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

LOST_KEY = "p/continued/lost"
LOST_PATH = f"/mx1/{LOST_KEY}"


@contextlib.contextmanager
def open_promoted_site():
    """Yield the cluster, a reader's key and a writer's key, which has continued the dataset of LOST_PATH."""
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/mx1/p/replicated/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(LOST_PATH, b"lost")
        lose_primary(cluster)
        reader_key, writer_key = (
            cluster.run_json_command("key", "create", "--read", "/mx1/p", *options, site="north")
            for options in ((), ("--write", "/mx1/p", "--delete", "/mx1/p"))
        )
        cluster.put_bytes("/mx1/p/continued/put", b"put", site="north", environment=make_key_variables(writer_key))
        yield cluster, reader_key, writer_key


@contextlib.contextmanager
def expect_unknown_name():
    with pytest.raises(OSError, match=os.strerror(errno.EHOSTUNREACH)):
        yield


def check_mount_writes(cluster, writer_key, source_directory, is_admin):
    source = source_directory / f"tree-{is_admin}"
    source.mkdir()
    (source / "copied").write_bytes(b"copied")
    options = {} if is_admin else {"env": os.environ | make_key_variables(writer_key)}
    with open_mount(cluster, site="north", **options) as mount:
        for dataset_path in ("/mx1/p/continued", f"/mx1/p/mounted-{is_admin}"):
            directory = mount.get_path(f"{dataset_path}/raw-{is_admin}")
            directory.mkdir(parents=True)
            (directory / "frame").write_bytes(b"frame")
            subprocess.run(["cp", "-r", source, directory], check=True, timeout=60)
            subprocess.run(["mv", directory / "frame", directory / "renamed"], check=True, timeout=60)
            for name, content in (("renamed", b"frame"), (f"{source.name}/copied", b"copied")):
                assert cluster.get_bytes(mount.get_store_path(directory / name), site="north") == content
            with pytest.raises(FileNotFoundError):  # zarr 3 and git test a name this way.
                (directory / "zarr.json").read_bytes()
        with expect_unknown_name():
            mount.get_path("/mx1/p/replicated/unknown").stat()
        with expect_unknown_name():
            mount.get_path("/mx1/p/replicated/directory").mkdir()
        with pytest.raises(OSError, match=os.strerror(errno.EROFS)):
            mount.get_path("/mx1/p/replicated/frame").chmod(0o600)


def check_s3_writes(cluster, writer_key):
    client = create_s3_client(cluster, "north", key=writer_key)
    client.put_object(Bucket="mx1", Key="p/uploaded/first", Body=b"first")
    for key in ("p/uploaded/second", "p/uploaded/raw/frame"):
        assert client.list_objects_v2(Bucket="mx1", Prefix=key)["KeyCount"] == 0
        assert get_http_status(client.head_object, Bucket="mx1", Key=key) == 404
        assert get_http_status(client.head_object, Bucket="mx1", Key=f"{key}/") == 404
        assert get_http_status(client.get_object, Bucket="mx1", Key=key) == 404
        client.delete_object(Bucket="mx1", Key=key)
        client.put_object(Bucket="mx1", Key=key, Body=b"frame")
        assert cluster.get_bytes(f"/mx1/{key}", site="north") == b"frame"


def check_key_gets_errors(cluster, key):
    client = create_s3_client(cluster, "north", key=key)
    for operation in (client.head_object, client.get_object):
        assert get_http_status(operation, Bucket="mx1", Key=LOST_KEY) == 503
    assert get_http_status(client.list_objects_v2, Bucket="mx1", Prefix=LOST_KEY) == 503
    environment = os.environ | make_key_variables(key)
    with open_mount(cluster, site="north", env=environment) as mount, expect_unknown_name():
        mount.get_path(LOST_PATH).stat()
    for command in (("stat", LOST_PATH), ("verify", "/mx1/p/continued")):
        cluster.run_command(*command, site="north", environment=make_key_variables(key), expected_status=4)


def finish_directories(cluster):
    command = ("admin", "declare-primary-lost", "--finish-directories", "--yes")
    return [line["path"] for line in cluster.run_json_lines_command(*command, site="north") if line["type"] == "finish"]


def test_promoted_site_accepts_writers_after_one_command():
    with open_promoted_site() as (cluster, reader_key, writer_key), tempfile.TemporaryDirectory() as source_directory:
        create_s3_client(cluster, "north", key=writer_key).put_object(Bucket="mx1", Key="p/early/frame", Body=b"frame")
        for key in (reader_key, writer_key):
            check_key_gets_errors(cluster, key)
        assert finish_directories(cluster) == ["/", "/mx1", "/mx1/p"]
        assert finish_directories(cluster) == []
        for is_admin in (False, True):
            check_mount_writes(cluster, writer_key, Path(source_directory), is_admin)
        check_s3_writes(cluster, writer_key)


def check_lost_file_is_unavailable(operation_name):
    """With --control the key has no write grant."""
    with open_promoted_site() as (cluster, reader_key, writer_key):
        client = create_s3_client(cluster, "north", key=reader_key if IS_CONTROL else writer_key)
        http_status = get_http_status(getattr(client, operation_name), Bucket="mx1", Key=LOST_KEY)
        require_promise(http_status == 503, "status 503 for an acknowledged file", f"{http_status=}")


def test_promoted_site_denies_lost_file_to_head_request():
    check_lost_file_is_unavailable("head_object")


def test_promoted_site_denies_lost_file_to_get_request():
    check_lost_file_is_unavailable("get_object")


def test_promoted_site_denies_lost_file_to_mount():
    """With --control the key has no write grant."""
    with open_promoted_site() as (cluster, reader_key, writer_key):
        environment = os.environ | make_key_variables(reader_key if IS_CONTROL else writer_key)
        with open_mount(cluster, site="north", env=environment) as mount, pytest.raises(OSError) as failure:
            mount.get_path(LOST_PATH).read_bytes()
        require_promise(failure.value.errno == errno.EHOSTUNREACH, "EHOSTUNREACH", str(failure.value))
