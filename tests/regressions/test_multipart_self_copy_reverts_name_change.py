"""A copy onto itself in parts, which changes only metadata, publishes the old bytes if the name has lost its file.

It undoes a deletion, or destroys the link that replaced the file. With --control the completion precedes that change.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from client_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import create_reader_key, create_s3_client, get_http_status
from verdict import IS_CONTROL, require_promise

OBJECT = {"Bucket": "mx1", "Key": "p1/analysis/mask"}
RACE_COUNT = 50


def start_self_copy(client, has_range):
    """Return the parameters of CompleteMultipartUpload."""
    upload = {"UploadId": client.create_multipart_upload(**OBJECT, Metadata={"mtime": "1"})["UploadId"], **OBJECT}
    source_range = {"CopySourceRange": "bytes=0-2"} if has_range else {}
    part = client.upload_part_copy(**upload, PartNumber=1, CopySource=OBJECT, **source_range)
    parts = {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}
    return {**upload, "MultipartUpload": parts}


def change_name_during_self_copy(change_name, has_range=True):
    """Return the name's final content, or None if it is absent, and the completion's HTTP status."""
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", "/mx1/p1/analysis")
        path, client = mount.get_path("/mx1/p1/analysis/mask"), create_s3_client(cluster)
        path.write_bytes(b"old")
        completion = start_self_copy(client, has_range)
        if not IS_CONTROL:
            change_name(path)
        status = get_http_status(client.complete_multipart_upload, **completion)
        if IS_CONTROL:
            change_name(path)
        reader = create_s3_client(cluster, key=create_reader_key(cluster))
        if get_http_status(reader.head_object, **OBJECT) == 404:
            return None, status
        return reader.get_object(**OBJECT)["Body"].read(), status


def replace_with_link(path):
    path.with_name("mask2").write_bytes(b"new")
    path.with_name("link").symlink_to("mask2")
    path.with_name("link").rename(path)


def test_multipart_self_copy_replaces_newer_link():
    content, status = change_name_during_self_copy(replace_with_link)
    require_promise(content == b"new", "the name has the bytes of the link's target", f"{content=}, {status=}")


def test_multipart_self_copy_undoes_deletion():
    content, status = change_name_during_self_copy(lambda path: path.unlink())
    require_promise(content is None, "the deleted name is absent", f"{content=}, {status=}")


def test_self_copy_part_without_range_reverts_write():
    content, status = change_name_during_self_copy(lambda path: path.write_bytes(b"new"), has_range=False)
    require_promise(content == b"new", "the file has the later bytes", f"{content=}, {status=}")


def test_self_copy_part_without_range_reverts_concurrent_write():
    with open_cluster("--sites=1") as (cluster, _), ThreadPoolExecutor(1) as executor:
        cluster.run_command("stage", "/mx1/p1/analysis")
        client, writer = create_s3_client(cluster), create_s3_client(cluster)
        for index in range(RACE_COUNT):
            start_time = time.monotonic()
            writer.put_object(**OBJECT, Body=b"old")
            put_duration_s = time.monotonic() - start_time
            completion = start_self_copy(client, has_range=False)
            write = executor.submit(writer.put_object, **OBJECT, Body=b"new")
            if IS_CONTROL:  # With --control the write precedes the completion.
                write.result()
            time.sleep(put_duration_s * (index % 10) / 10)  # Varies the completion's offset within the write.
            status = get_http_status(client.complete_multipart_upload, **completion)
            write.result()
            content = client.get_object(**OBJECT)["Body"].read()
            require_promise(content == b"new", "the file has the written bytes", f"{content=}, {status=}, {index=}")
