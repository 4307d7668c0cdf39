"""A leader whose clock is 8 days ahead for 70 s discards an acknowledged multipart upload.

A file that was deleted before the step must still be restorable. With --control the clock does not step.
The script needs the package libfaketime.
"""

import time

from partition_scenarios import (
    get_cluster_options,
    get_shard_leader,
    make_s3_client,
    open_cluster,
    restart_with_clock_offset_files,
    set_clock_offset,
)
from verdict import IS_CONTROL, require_promise


def test_clock_step_discards_multipart_upload():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        restart_with_clock_offset_files(cluster)
        cluster.put_bytes("/tomo/p1/scan/deleted", b"deleted")
        cluster.run_command("rm", "/tomo/p1/scan/deleted")
        time.sleep(7)
        cluster.wait_until_settled()
        leader = get_shard_leader(cluster, 0)
        client = make_s3_client(cluster, next(server for server in cluster.get_servers() if server.name != leader.name))
        upload = {"Bucket": "tomo", "Key": "p1/scan/frame"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        parts = [{"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}]
        set_clock_offset(leader, 0 if IS_CONTROL else 8 * 86400)
        time.sleep(70)
        set_clock_offset(leader, 0)
        time.sleep(3)
        try:
            client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
            outcome = "completed"
        except client.exceptions.ClientError as error:
            outcome = error.response["Error"]["Code"]
        restore_status = cluster.run_command("restore", "/tomo/p1/scan/deleted", expected_status=None).returncode
        got = f"CompleteMultipartUpload: {outcome}; `restore` exits with {restore_status}"
        require_promise(
            not (outcome != "completed" or restore_status != 0), "the upload completes, and `restore` exits with 0", got
        )
