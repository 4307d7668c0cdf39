"""The flag of an implicit directory is not replicated. After `switch-roles`, deleting the last object through S3 leaves
its directory and its dataset as common prefixes. --control leaves the switch out.
"""

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise


def test_implicit_directories_remain_after_role_switch():
    with open_cluster() as cluster:
        s3 = create_s3_client(cluster)
        s3.create_bucket(Bucket="mx1")
        s3.put_object(Bucket="mx1", Key="p1/scan7/frames/f1", Body=b"frame")
        s3.put_object(Bucket="mx1", Key="p2/scan8/frames/f1", Body=b"frame")
        cluster.run_command("wait", "/", "--remote-safe")
        cluster.run_command("mkdir", "-p", "/mx1/p2/scan8/frames")
        if not IS_CONTROL:
            cluster.run_command("admin", "switch-roles", "north", "--yes")
            s3 = create_s3_client(cluster, "north")
        s3.delete_object(Bucket="mx1", Key="p1/scan7/frames/f1")
        pages = [s3.list_objects_v2(Bucket="mx1", Prefix=prefix, Delimiter="/") for prefix in ("p1/", "p1/scan7/")]
        prefixes = [item["Prefix"] for page in pages for item in page.get("CommonPrefixes", [])]
        require_promise(not prefixes, "no common prefix", prefixes)
        s3.delete_object(Bucket="mx1", Key="p2/scan8/frames/f1")
        keys = [item["Key"] for item in s3.list_objects_v2(Bucket="mx1").get("Contents", [])]
        require_promise(keys == ["p2/scan8/frames/"], "the directory that mkdir named remains", keys)
