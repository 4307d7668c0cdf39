"""CopyObject and UploadPartCopy keep the holes of a sparse file."""

import base64
import hashlib
import random

from cli_helpers import make_dataset_path
from local_mount import open_mount
from mount_helpers import requires_fuse
from s3_helpers import BUCKET, Gateway, get_object_key

MIB = 2**20
FILE_SIZE = 512 * MIB
DATA_RANGES = [(3 * MIB + 5, 1000), (20 * MIB - 7, 2 * MIB), (300 * MIB, 1)]
# A part that ends within data, one that ends with a hole, one that is only a hole, and one that has both.
PART_OFFSETS = [0, 21 * MIB + 3, 100 * MIB + 1, 200 * MIB, FILE_SIZE]


@requires_fuse
def test_copies_of_a_sparse_file_fit_into_a_smaller_site(create_cluster):
    cluster = create_cluster(
        "--servers", 5, "--code", "2+3", "--shards", 2, "--flash-size", "32MiB", "--disk-size", "32MiB"
    )
    gateway, dataset = Gateway.create_for_admin(cluster), make_dataset_path()
    cluster.run_command("mkdir", "-p", dataset)
    pieces = {offset: random.Random(offset).randbytes(size) for offset, size in DATA_RANGES}
    with open_mount(cluster) as mount, open(mount.get_path(dataset + "/source"), "wb") as file:
        for offset, data in pieces.items():
            file.seek(offset)
            file.write(data)
        file.truncate(FILE_SIZE)
    expected_digest, end_offset = hashlib.sha256(), 0
    for offset, data in [*pieces.items(), (FILE_SIZE, b"")]:
        expected_digest.update(bytes(offset - end_offset))
        expected_digest.update(data)
        end_offset = offset + len(data)

    client = gateway.create_boto3_client()
    source, whole, multipart = (
        {"Bucket": BUCKET, "Key": get_object_key(f"{dataset}/{name}")} for name in ("source", "whole", "multipart")
    )
    for _ in range(2):
        client.copy_object(**whole, CopySource=source, ChecksumAlgorithm="SHA256")
    stored_digest = client.head_object(**whole, ChecksumMode="ENABLED")["ChecksumSHA256"]
    assert base64.b64decode(stored_digest) == expected_digest.digest()

    upload = {**multipart, "UploadId": client.create_multipart_upload(**multipart)["UploadId"]}
    parts = []
    for number, (offset, end_offset) in enumerate(zip(PART_OFFSETS, PART_OFFSETS[1:]), 1):
        byte_range = f"bytes={offset}-{end_offset - 1}"
        response = client.upload_part_copy(**upload, PartNumber=number, CopySource=source, CopySourceRange=byte_range)
        parts.append({"PartNumber": number, "ETag": response["CopyPartResult"]["ETag"]})
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    cluster.run_command("wait", "--remote-safe", dataset, "--timeout", 60)
    north_client = gateway.select_server("north").create_boto3_client()
    for reader, copy in ((client, multipart), (north_client, multipart), (north_client, whole)):
        digest = hashlib.sha256()
        for data in reader.get_object(**copy)["Body"].iter_chunks(MIB):
            digest.update(data)
        assert digest.digest() == expected_digest.digest()
