"""A copy onto itself in parts replaces a staged file with a mix of two versions if a writer closes between two parts.

It must be 409. With --control the writer closes before the first part.
"""

import contextlib

from botocore.exceptions import ClientError

from client_scenarios import open_cluster
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

OBJECT = {"Bucket": "mx1", "Key": "p1/analysis/mask"}
PATH = "/mx1/p1/analysis/mask"
PART_BYTES = 5 << 20


def test_self_copy_across_write_mixes_versions():
    with open_cluster("--sites=1") as (cluster, _):
        cluster.run_command("stage", "/mx1/p1/analysis")
        cluster.put_bytes(PATH, b"o" * 2 * PART_BYTES)
        client, parts = create_s3_client(cluster), []
        upload = {"UploadId": client.create_multipart_upload(**OBJECT, Metadata={"mtime": "1"})["UploadId"], **OBJECT}
        for index in range(2):
            if index == (0 if IS_CONTROL else 1):
                cluster.put_bytes(PATH, b"n" * 2 * PART_BYTES)
            source_range = f"bytes={index * PART_BYTES}-{(index + 1) * PART_BYTES - 1}"
            part = client.upload_part_copy(
                **upload, PartNumber=index + 1, CopySource=OBJECT, CopySourceRange=source_range
            )
            parts.append({"PartNumber": index + 1, "ETag": part["CopyPartResult"]["ETag"]})
        with contextlib.suppress(ClientError):
            client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        first_bytes = cluster.get_bytes(PATH)[::PART_BYTES]
        require_promise(first_bytes == b"nn", "both parts have the bytes of the closed write", first_bytes)
