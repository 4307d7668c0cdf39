"""After the leader's clock steps back by 30 s, ListParts names a superseded part, and the object gets its bytes.

Part 1 is uploaded twice with different bytes. The upload is completed with the parts that ListParts returns, as a
client that resumes an upload does. With --control the clock does not step. The script needs the package libfaketime.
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


def test_clock_step_lists_superseded_part():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        restart_with_clock_offset_files(cluster)
        cluster.put_bytes("/tomo/p1/scan/first", b"first")
        time.sleep(7)
        cluster.wait_until_settled()
        leader = get_shard_leader(cluster, 0)
        client = make_s3_client(cluster, next(server for server in cluster.get_servers() if server.name != leader.name))
        upload = {"Bucket": "tomo", "Key": "p1/scan/frame"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        client.upload_part(**upload, PartNumber=1, Body=b"superseded bytes")
        set_clock_offset(leader, 0 if IS_CONTROL else -30)
        time.sleep(3)
        client.upload_part(**upload, PartNumber=1, Body=b"newest bytes")
        parts = [
            {"PartNumber": part["PartNumber"], "ETag": part["ETag"]} for part in client.list_parts(**upload)["Parts"]
        ]
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        content = cluster.get_bytes("/tomo/p1/scan/frame")
        require_promise(content == b"newest bytes", "b'newest bytes'", repr(content))
