"""A multipart upload keeps its parts after its dataset has been removed and purged.

With --control the client aborts the upload.
"""

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise


def test_multipart_upload_outlives_its_dataset():
    with open_cluster("--sites=1") as cluster:
        cluster.put_bytes("/mx1/p1/scan/first", b"first")
        client = create_s3_client(cluster)
        upload = {"Bucket": "mx1", "Key": "p1/scan/frame"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        client.upload_part(**upload, PartNumber=1, Body=b"part")
        if IS_CONTROL:
            client.abort_multipart_upload(**upload)
        cluster.run_command("rm", "-r", "/mx1/p1/scan")
        cluster.run_command("admin", "purge", "/mx1/p1/scan", "--yes")
        keys = [row["Key"] for row in client.list_multipart_uploads(Bucket="mx1").get("Uploads", [])]
        require_promise(keys == [], "no upload", keys)

        # S3 removes a dataset with its last object, which must not end an upload into it.
        client.put_object(Bucket="mx1", Key="p2/scan/first", Body=b"first")
        client.create_multipart_upload(Bucket="mx1", Key="p2/scan/frame")
        client.delete_object(Bucket="mx1", Key="p2/scan/first")
        cluster.run_command("admin", "purge", "/mx1/p2/scan", "--yes")
        keys = [row["Key"] for row in client.list_multipart_uploads(Bucket="mx1").get("Uploads", [])]
        require_promise(keys == ["p2/scan/frame"], "the upload continues", keys)
