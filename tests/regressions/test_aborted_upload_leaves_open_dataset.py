"""An upload that publishes nothing leaves its new dataset, empty and open. --control sends no bytes."""

import base64
import hashlib

import pytest

from client_scenarios import open_cluster
from local_cluster import wait_until
from s3_scenarios import create_s3_client, get_endpoint, get_http_status, send_request
from verdict import IS_CONTROL, known_issue, require_promise


def create_writer_client(cluster, prefix):
    key = cluster.run_json_command("key", "create", "--write", prefix)
    wait_until(lambda: send_request(get_endpoint(cluster), key, "GET", "/")[0] == 200, "the gateway accepts the key")
    return create_s3_client(cluster, key=key)


def start_upload(client, key):
    upload = {"Bucket": "mx1", "Key": key}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    if not IS_CONTROL:
        client.upload_part(**upload, PartNumber=1, Body=bytes(100_000))
    return upload


def list_paths(cluster, directory):
    return [entry["path"] for entry in cluster.run_json_lines_command("ls", directory)]


def test_aborted_upload_leaves_open_dataset():
    with open_cluster("--sites=1") as (cluster, _):
        cluster.put_bytes("/mx1/p1/scan/frame", b"frame")
        client = create_writer_client(cluster, "/mx1/p1")
        # The second upload creates the removed dataset again.
        for _ in range(2):
            client.abort_multipart_upload(**start_upload(client, "p1/typo/result"))
            paths = list_paths(cluster, "/mx1/p1")
            require_promise(paths == ["/mx1/p1/scan"], "only the dataset that has a file", paths)


@pytest.mark.skipif(IS_CONTROL, reason="an upload without a part creates no dataset")
def test_abort_keeps_dataset_that_is_in_use():
    with open_cluster("--sites=1") as (cluster, _):
        cluster.run_command("mkdir", "-p", "/mx1/p2/explicit")
        cluster.put_bytes("/mx1/p2/emptied/frame", b"frame")
        cluster.run_command("rm", "/mx1/p2/emptied/frame")
        client = create_s3_client(cluster)
        start_upload(client, "p2/uploading/other")
        start_upload(create_writer_client(cluster, "/mx1/p2"), "p2/shared/other")
        names = ["emptied", "explicit", "shared", "uploading"]
        for name in names:
            client.abort_multipart_upload(**start_upload(client, f"p2/{name}/result"))
        assert list_paths(cluster, "/mx1/p2") == [f"/mx1/p2/{name}" for name in names]


@known_issue
def test_refused_put_leaves_open_dataset():
    with open_cluster("--sites=1") as (cluster, _):
        cluster.put_bytes("/mx1/p3/scan/frame", b"frame")
        digest = base64.b64encode(hashlib.md5(b"other bytes").digest()).decode()
        # More rows than a writer buffers, so that some are stored before the refusal.
        body = bytes(0 if IS_CONTROL else 64 << 20)
        options = {"Bucket": "mx1", "Key": "p3/typo/result", "Body": body, "ContentMD5": digest}
        assert get_http_status(create_s3_client(cluster).put_object, **options) == 400
        paths = list_paths(cluster, "/mx1/p3")
        require_promise(paths == ["/mx1/p3/scan"], "only the dataset that has a file", paths)
