"""At a quota, S3 requests that add no file fail with 503. With --control the quota is not reached."""

import time

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client, get_http_status
from verdict import IS_CONTROL, known_issue, require_promise

OBJECT = {"Bucket": "mx1", "Key": "p1/scan/frame"}
CONTENT = b"f" * 2_000_000


def set_quota(cluster, quota):
    cluster.run_command("mkdir", "-p", "/mx1/p1")
    cluster.run_command("admin", "proposal", "quota", "/mx1/p1", "1GB" if IS_CONTROL else quota)


def wait_for_quota(cluster):
    cluster.wait_for_status(lambda status: IS_CONTROL or status["proposals"][0]["over_quota"], "the quota is reached")
    time.sleep(2)  # The refusal begins about 1 s late.


@known_issue
def test_repeated_put_is_refused_at_quota():
    """The file itself reaches the quota, so a client that lost the response cannot confirm it by a retry."""
    with open_cluster("--sites=1") as cluster:
        set_quota(cluster, "1MB")
        client = create_s3_client(cluster)
        client.put_object(**OBJECT, Body=CONTENT)
        wait_for_quota(cluster)
        status = get_http_status(client.put_object, **OBJECT, Body=CONTENT)
        require_promise(status == 200, 200, status)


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
