"""While the WAN is cut, North lists a staging dataset that holds files as empty, on the mount, in S3 and with `ls`.

--control leaves the WAN connected, where all three fail as documented.
"""

import os

from botocore.exceptions import ClientError

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


def test_north_lists_staging_dataset_as_empty_during_wan_cut():
    with open_cluster() as cluster, open_mount(cluster, "-o", "threads=1", site="north") as mount:
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/fit.dat", b"data")
        wait_until(lambda: os.path.isdir(mount.get_path(DATASET)), "North has the dataset's directory")
        if not IS_CONTROL:
            cluster.cut_wan()
        listings = {}
        try:
            listings["mount"] = os.listdir(mount.get_path(DATASET))
        except OSError:
            pass
        try:
            page = create_s3_client(cluster, "north").list_objects_v2(Bucket="mx1", Prefix="p1/work/")
            listings["s3"] = page.get("Contents", [])
        except ClientError:
            pass
        result = cluster.run_command("ls", DATASET, site="north", expected_status=None)
        if result.returncode == 0:
            listings["ls"] = result.stdout + result.stderr
        require_promise(not listings, "an error from each interface", f"successful listings {listings}")
