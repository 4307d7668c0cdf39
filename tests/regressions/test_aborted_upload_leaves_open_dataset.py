"""An aborted upload into a new dataset leaves that dataset, empty and open. --control uploads no part."""

from client_scenarios import open_cluster
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, known_issue, require_promise


@known_issue
def test_aborted_upload_leaves_open_dataset():
    with open_cluster("--sites=1") as (cluster, _):
        cluster.put_bytes("/mx1/p1/scan/frame", b"frame")
        client, upload = create_s3_client(cluster), {"Bucket": "mx1", "Key": "p1/typo/result"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        if not IS_CONTROL:
            client.upload_part(**upload, PartNumber=1, Body=bytes(100_000))
        client.abort_multipart_upload(**upload)
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", "/mx1/p1")]
        require_promise(paths == ["/mx1/p1/scan"], "only the dataset that has a file", paths)
