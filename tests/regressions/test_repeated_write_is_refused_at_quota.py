"""At a quota, S3 requests that add no file fail with 503. With --control the quota is not reached."""

import itertools
import time

from guard_scenarios import open_cluster
from local_cluster import wait_until
from s3_scenarios import create_s3_client, get_http_status
from verdict import IS_CONTROL, require_promise

OBJECT = {"Bucket": "mx1", "Key": "p1/scan/frame"}
CONTENT = b"f" * 2_000_000


def set_quota(cluster, quota):
    cluster.run_command("mkdir", "-p", "/mx1/p1")
    cluster.run_command("admin", "proposal", "quota", "/mx1/p1", "1GB" if IS_CONTROL else quota)


def wait_for_quota(cluster):
    cluster.wait_for_status(lambda status: IS_CONTROL or status["proposals"][0]["over_quota"], "the quota is reached")
    time.sleep(2)  # The refusal begins about 1 s late.


def test_repeated_put_is_refused_at_quota():
    """The file itself reaches the quota, so a client that lost the response cannot confirm it by a retry."""
    with open_cluster("--sites=1") as cluster:
        set_quota(cluster, "1MB")
        client = create_s3_client(cluster)
        client.put_object(**OBJECT, Body=CONTENT)
        probe_keys = (f"p1/scan/probe{index}" for index in itertools.count())

        def put_object(key, content, **parameters):
            return get_http_status(client.put_object, Bucket="mx1", Key=key, Body=content, **parameters)

        wait_until(lambda: IS_CONTROL or put_object(next(probe_keys), b"probe") == 503, "new files are refused")
        status = put_object(OBJECT["Key"], CONTENT)
        require_promise(status == 200, 200, status)
        assert put_object(OBJECT["Key"], CONTENT[:-1] + b"g") == (409 if IS_CONTROL else 503)
        assert put_object(OBJECT["Key"], CONTENT, ContentMD5="A" * 22 + "==") == 400
        assert client.get_object(**OBJECT)["Body"].read() == CONTENT


def test_refused_completion_changes_metadata():
    """The part of a copy onto itself reaches the quota."""
    with open_cluster("--sites=1") as cluster:
        set_quota(cluster, "3MB")
        client = create_s3_client(cluster)
        client.put_object(**OBJECT, Body=CONTENT, Metadata={"sample": "old"})
        creation = client.create_multipart_upload(**OBJECT, Metadata={"sample": "new"})
        upload = {"UploadId": creation["UploadId"], **OBJECT}
        source_range = f"bytes=0-{len(CONTENT) - 1}"
        part = client.upload_part_copy(**upload, PartNumber=1, CopySource=OBJECT, CopySourceRange=source_range)
        wait_for_quota(cluster)
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}
        status = get_http_status(client.complete_multipart_upload, **upload, MultipartUpload=parts)
        actual = status, client.head_object(**OBJECT)["Metadata"]["sample"]
        require_promise(actual in [(200, "new"), (503, "old")], "success, or a refusal that changes nothing", actual)
