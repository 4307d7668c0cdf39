"""After the leader's clock steps back by 30 s, a conditional GET answers 304 for a name that has other bytes.

A file is deleted, and an older one is renamed to its name. Last-Modified must advance with the rename.
With --control the clock does not step. The script needs the package libfaketime.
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


def test_clock_step_answers_not_modified_for_other_bytes():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        restart_with_clock_offset_files(cluster)
        cluster.put_bytes("/tomo/p1/scan/other", b"other bytes")
        time.sleep(7)
        cluster.wait_until_settled()
        cluster.put_bytes("/tomo/p1/scan/result", b"first bytes")
        leader = get_shard_leader(cluster, 0)
        client = make_s3_client(cluster, next(server for server in cluster.get_servers() if server.name != leader.name))
        name = {"Bucket": "tomo", "Key": "p1/scan/result"}
        first_time = client.head_object(**name)["LastModified"]
        set_clock_offset(leader, 0 if IS_CONTROL else -30)
        time.sleep(3)
        cluster.run_command("rm", "/tomo/p1/scan/result")
        cluster.run_command("mv", "/tomo/p1/scan/other", "/tomo/p1/scan/result")
        difference_s = (client.head_object(**name)["LastModified"] - first_time).total_seconds()
        try:
            outcome = client.get_object(**name, IfModifiedSince=first_time)["Body"].read()
        except client.exceptions.ClientError as error:
            outcome = error.response["Error"]["Code"]
        require_promise(
            outcome == b"other bytes", "b'other bytes'", f"{outcome}; Last-Modified changed by {difference_s:+.0f} s"
        )
