"""A multipart upload of 0 bytes over an existing empty object: a CompleteMultipartUpload that overlaps its own
repetition gets 404 NoSuchUpload. --control uploads 1 byte.
"""

import concurrent.futures
import time

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client, get_http_status
from verdict import IS_CONTROL, require_promise


def test_repeated_empty_completion_is_no_such_upload():
    body = b"x" if IS_CONTROL else b""
    with open_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(4) as executor:
        clients = [create_s3_client(cluster, index=index) for index in range(4)]
        clients[0].create_bucket(Bucket="mx1")
        name = {"Bucket": "mx1", "Key": "p1/scan7/marker"}
        clients[0].put_object(**name, Body=body)
        statuses = []
        for _ in range(25):
            upload = {**name, "UploadId": clients[0].create_multipart_upload(**name)["UploadId"]}
            parts = [{"PartNumber": 1, "ETag": clients[0].upload_part(**upload, PartNumber=1, Body=body)["ETag"]}]

            def complete_upload(index):
                time.sleep(index * 0.001)
                return get_http_status(
                    clients[index].complete_multipart_upload, **upload, MultipartUpload={"Parts": parts}
                )

            statuses += executor.map(complete_upload, range(4))
        require_promise(
            set(statuses) == {200},
            "100 completions with 200",
            {status: statuses.count(status) for status in set(statuses)},
        )
