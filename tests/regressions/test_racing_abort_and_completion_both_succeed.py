"""AbortMultipartUpload returns 204 for an upload whose concurrent CompleteMultipartUpload publishes the object.

--control sends the second request after the first has returned.
"""

from concurrent.futures import ThreadPoolExecutor

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client, get_http_status
from verdict import IS_CONTROL, require_promise

UPLOAD_COUNT = 60


def test_racing_abort_and_completion_both_succeed():
    with open_cluster("--sites=1") as cluster, ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
        first_client, second_client = create_s3_client(cluster), create_s3_client(cluster, index=1)
        published_count = 0
        for index in range(UPLOAD_COUNT):
            name = {"Bucket": "mx1", "Key": f"p1/scan/f{index}"}
            upload = {**name, "UploadId": first_client.create_multipart_upload(**name)["UploadId"]}
            parts = [{"PartNumber": 1, "ETag": first_client.upload_part(**upload, PartNumber=1, Body=b"data")["ETag"]}]
            completion = pool.submit(
                get_http_status, first_client.complete_multipart_upload, **upload, MultipartUpload={"Parts": parts}
            )
            abort = pool.submit(get_http_status, second_client.abort_multipart_upload, **upload)
            completion.result()
            published_count += abort.result() == 204 and get_http_status(first_client.head_object, **name) == 200
        require_promise(published_count == 0, "no object of an aborted upload", f"{published_count} of {UPLOAD_COUNT}")
