"""A listing that is continued after `admin rejoin` shows the state of another history, and ends without its files.

With --control the listing starts after the rejoin.
"""

from s3_scenarios import create_s3_client, get_http_status
from two_site_scenarios import open_cluster, wait_for_role, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
LISTING = {"Bucket": "mx1", "Prefix": "p1/scan/"}


def test_continuation_token_outlives_its_history():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(f"{DATASET}/a", b"a")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        for name in "bcd":
            cluster.put_bytes(f"{DATASET}/{name}", name.encode())
        client = create_s3_client(cluster)
        first_page = client.list_objects_v2(**LISTING, MaxKeys=1)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        # These events get the sequence numbers that the lost primary gave to the three closes.
        for _ in range(2):
            cluster.run_command("rm", f"{DATASET}/a", site="north", expected_status=None)
            cluster.run_command("restore", f"{DATASET}/a", site="north", expected_status=None)
        cluster.heal_wan()
        wait_for_role(cluster, "primary", "fenced")
        cluster.run_command("admin", "rejoin", "--yes", "--timeout", 120)
        wait_until_remote_safe(cluster, "north")
        if IS_CONTROL:
            first_page = client.list_objects_v2(**LISTING, MaxKeys=1)
        continuation = LISTING | {"ContinuationToken": first_page["NextContinuationToken"]}
        status = get_http_status(client.list_objects_v2, **continuation)
        keys = [item["Key"] for item in client.list_objects_v2(**continuation)["Contents"]] if status == 200 else None
        require_promise(
            status == 400 or keys == [f"p1/scan/{name}" for name in "bcd"],
            "status 400, or the other three keys",
            f"status={status}, keys={keys}",
        )
