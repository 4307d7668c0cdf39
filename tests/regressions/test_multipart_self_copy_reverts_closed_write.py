"""A copy onto itself in parts replaces a staged file with its earlier bytes if a writer has closed it meanwhile.

It must be 409. The second test repeats a completion that was 409 while the writer had the file open.
With --control the writer has closed the file before the parts are copied.
"""

import contextlib
import os

from botocore.exceptions import ClientError

from client_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

OBJECT = {"Bucket": "mx1", "Key": "p1/analysis/mask"}
PATH = "/mx1/p1/analysis/mask"
CONTENT = b"old" * (2 << 20)


def copy_parts(client):
    upload = {"UploadId": client.create_multipart_upload(**OBJECT, Metadata={"mtime": "1"})["UploadId"], **OBJECT}
    part = client.upload_part_copy(
        **upload, PartNumber=1, CopySource=OBJECT, CopySourceRange=f"bytes=0-{len(CONTENT) - 1}"
    )
    return {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}, **upload}


def check_closed_write(is_repeated):
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", "/mx1/p1/analysis")
        cluster.put_bytes(PATH, CONTENT)
        client = create_s3_client(cluster)
        completion = None if IS_CONTROL else copy_parts(client)
        with open(mount.get_path(PATH), "r+b", buffering=0) as file:
            file.write(b"new")
            os.fsync(file.fileno())
            if is_repeated and completion:
                with contextlib.suppress(ClientError):
                    client.complete_multipart_upload(**completion)
        assert cluster.get_bytes(PATH)[:3] == b"new"
        with contextlib.suppress(ClientError):
            client.complete_multipart_upload(**(completion or copy_parts(client)))
        prefix = cluster.get_bytes(PATH)[:3]
        require_promise(prefix == b"new", "the closed write remains after a change of metadata", prefix)


def test_multipart_self_copy_reverts_closed_write():
    check_closed_write(is_repeated=False)


def test_repeated_completion_reverts_closed_write():
    check_closed_write(is_repeated=True)
