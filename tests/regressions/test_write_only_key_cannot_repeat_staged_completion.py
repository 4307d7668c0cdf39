"""A key without a read grant repeats a successful CompleteMultipartUpload in a staging dataset, and gets NoSuchUpload.

S3 clients repeat it when the response is lost. With --control the key also has a read grant.
"""

from botocore.exceptions import ClientError

from core_scenarios import open_cluster
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = ("--sites", 1, "--servers", 6, "--code", "2+3", "--disks-per-server", 1, "--shards", 2)
DEVICE_OPTIONS = ("--flash-size", "64MiB", "--disk-size", "256MiB")


def test_write_only_key_cannot_repeat_staged_completion():
    with open_cluster(*SITE_OPTIONS, *DEVICE_OPTIONS) as cluster:
        cluster.put_bytes("/mx/p1/scan/frame", b"frame")
        cluster.run_command("stage", "/mx/p1/job")
        key = cluster.run_json_command("key", "create", "--write", "/mx", *(("--read", "/mx") if IS_CONTROL else ()))
        client = create_s3_client(cluster, key=key)
        upload = {"Bucket": "mx", "Key": "p1/job/result"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        part_tag = client.upload_part(**upload, PartNumber=1, Body=b"result")["ETag"]
        upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": part_tag}]}
        first_tag = client.complete_multipart_upload(**upload)["ETag"]
        try:
            outcome = client.complete_multipart_upload(**upload)["ETag"]
        except ClientError as error:
            outcome = str(error)
        assert cluster.get_bytes("/mx/p1/job/result") == b"result"
        require_promise(outcome == first_tag, f"the first outcome, {first_tag}", outcome)
