"""CompleteMultipartUpload replaces a staged file, and creates a dataset, in a proposal that is closed.

With --control the requests are PutObject.
"""

import time

from guard_scenarios import create_key, open_cluster
from s3_scenarios import create_s3_client, get_http_status
from verdict import IS_CONTROL, require_promise


def prepare_write(client, object_key):
    """Return a function that publishes `object_key` and returns the HTTP status."""
    target = {"Bucket": "mx1", "Key": object_key}
    if IS_CONTROL:
        return lambda: get_http_status(client.put_object, **target, Body=b"late")
    upload = {"UploadId": client.create_multipart_upload(**target)["UploadId"], **target}
    parts = [{"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"late")["ETag"]}]
    return lambda: get_http_status(client.complete_multipart_upload, **upload, MultipartUpload={"Parts": parts})


def test_closed_proposal_accepts_multipart_completion():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/analysis")
        client = create_s3_client(cluster, key=create_key(cluster, "--read", "/mx1/p1", "--write", "/mx1/p1"))
        writes = [prepare_write(client, object_key) for object_key in ("p1/analysis/result", "p1/new/frame")]
        cluster.put_bytes("/mx1/p1/analysis/result", b"final")
        cluster.run_command("admin", "proposal", "close", "/mx1/p1")
        time.sleep(3)
        actual = [write() for write in writes], cluster.get_bytes("/mx1/p1/analysis/result")
        expected = [403, 403], b"final"
        require_promise(actual == expected, expected, actual)
