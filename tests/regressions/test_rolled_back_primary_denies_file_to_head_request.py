"""The primary is rolled back during a WAN cut. S3's HEAD of a remote-safe file returns 404.

With --control the primary is not rolled back.
"""

from history_scenarios import create_s3_client
from two_site_scenarios import open_cluster, snapshot_site, wait_for_contact, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/tomo/p1/scan/frame"


def test_rolled_back_primary_denies_file_to_head_request():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/tomo/p1/scan/first", b"first")
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(FILE_PATH, b"frame")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            roll_back_primary(confirms_history=False)
        http_status = create_s3_client(cluster).send_request("HEAD", FILE_PATH).status
        require_promise(http_status in (200, 503), "HTTP status 200 or 503", f"{http_status=}")
