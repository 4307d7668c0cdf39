"""After a restart of the primary during a WAN cut, HeadObject of a new key gives 503, so rclone cannot upload.

After `admin confirm-history`, S3's HEAD answers from the primary's own history. With --control nothing is restarted.
"""

import subprocess

import pytest
from botocore.exceptions import ClientError

from local_cluster import kill_servers
from s3_scenarios import create_s3_client, run_client
from two_site_scenarios import open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


@pytest.mark.needs_current_clients
def test_restarted_primary_refuses_head_of_new_object():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/mx1/p1/scan/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            kill_servers(cluster.get_servers())
            cluster.start_cluster()
        with pytest.raises(ClientError) as error:
            create_s3_client(cluster).head_object(Bucket="mx1", Key="p1/scan/frame")
        head_status = error.value.response["ResponseMetadata"]["HTTPStatusCode"]
        (scratch_directory / "frame").write_bytes(b"frame")
        arguments = ("copyto", scratch_directory / "frame", "store:mx1/p1/scan/frame", "--low-level-retries", "2")
        try:
            upload_status = run_client(cluster, "rclone", *arguments, timeout_s=30).returncode
        except subprocess.TimeoutExpired:
            upload_status = "timeout"
        require_promise(
            (head_status, upload_status) == (404, 0),
            "HeadObject gives 404, and rclone exits with 0",
            f"head_status={head_status}, upload_status={upload_status}",
        )
