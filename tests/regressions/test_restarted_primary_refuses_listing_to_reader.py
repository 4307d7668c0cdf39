"""A primary that was restarted during a WAN cut answers S3 listings of a read-only key with 503 until the cut ends.

The gateway looks up the targets of links. After `admin confirm-history`, the miss of a dangling link is final.
With --control the primary is not restarted.
"""

from history_scenarios import S3Client
from two_site_scenarios import open_cluster, wait_for_contact, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

EXPECTED_STATUSES = {"p1/": 200, "p1/scan/": 200, "p1/plain/": 200, "p1/absent/": 200}


def test_restarted_primary_refuses_listing_to_reader():
    with open_cluster() as (cluster, source_directory):
        (source_directory / "frame").write_bytes(b"frame")
        (source_directory / "latest").symlink_to("deleted_frame")
        cluster.put_bytes("/mx/p1/plain/frame", b"frame")
        cluster.run_command("put", "-r", source_directory, "/mx/p1/scan")
        key = cluster.run_json_command("key", "create", "--read", "/mx/p1")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            cluster.kill_site("primary")
            cluster.start_cluster()
        client = S3Client(cluster.get_servers()[0].s3_endpoint, key["access_key"], key["secret_key"])
        statuses = {
            prefix: client.send_request("GET", "/mx", {"list-type": "2", "prefix": prefix}).status
            for prefix in EXPECTED_STATUSES
        }
        require_promise(statuses == EXPECTED_STATUSES, "listings answer from the primary's own history", statuses)
