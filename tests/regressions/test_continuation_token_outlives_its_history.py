"""A listing that is continued after a rollback of the site shows files of the other history.

With --control the site is not rolled back.
"""

from s3_scenarios import create_s3_client, get_http_status
from two_site_scenarios import open_cluster, snapshot_site
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
LISTING = {"Bucket": "mx1", "Prefix": "p1/scan/"}


def test_continuation_token_outlives_its_history():
    with open_cluster("--sites=1") as (cluster, scratch_directory):
        cluster.put_bytes(f"{DATASET}/a", b"a")
        roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        for name in "bc":
            cluster.put_bytes(f"{DATASET}/{name}", name.encode())
        client = create_s3_client(cluster)
        token = client.list_objects_v2(**LISTING, MaxKeys=2)["NextContinuationToken"]
        if not IS_CONTROL:
            roll_back_site()
        for name in "xy":
            cluster.put_bytes(f"{DATASET}/{name}", name.encode())
        continuation = LISTING | {"ContinuationToken": token}
        status = get_http_status(client.list_objects_v2, **continuation)
        keys = [item["Key"] for item in client.list_objects_v2(**continuation)["Contents"]] if status == 200 else None
        require_promise(
            status == 400 or keys == ["p1/scan/c"], "status 400, or the key p1/scan/c", f"status={status}, keys={keys}"
        )
