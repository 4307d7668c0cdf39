"""Each page of an S3 listing resolves symbolic links in the present state, not in the listing's snapshot.

1. `latest` is pointed at another dataset between two pages: the listing of `latest/` mixes two datasets.
2. A link's target directory is renamed between two pages: the rest of the link's keys are missing without an error.
An error on the second page passes. --control makes the changes before the first page.
"""

import os

from botocore.exceptions import ClientError

from guard_scenarios import open_cluster
from local_mount import open_mount
from s3_scenarios import create_reader_key, create_s3_client
from verdict import IS_CONTROL, require_promise


def list_keys_with_change(s3, prefix, apply_change):
    """Return the listing before the change, the paged listing (None after an error) and the listing after it."""

    def list_keys(**parameters):
        page = s3.list_objects_v2(Bucket="mx1", Prefix=prefix, **parameters)
        return [item["Key"].removeprefix(prefix) for item in page.get("Contents", [])], page.get(
            "NextContinuationToken"
        )

    keys_before = list_keys()[0]
    if IS_CONTROL:
        apply_change()
    first_keys, token = list_keys(MaxKeys=2)
    if not IS_CONTROL:
        apply_change()
    try:
        paged_keys = first_keys + (list_keys(ContinuationToken=token)[0] if token else [])
    except ClientError:
        paged_keys = None
    return keys_before, paged_keys, list_keys()[0]


def test_listing_pages_resolve_links_anew():
    with open_cluster() as cluster, open_mount(cluster) as mount:
        s3 = create_s3_client(cluster)
        s3.create_bucket(Bucket="mx1")
        for index in range(4):
            for key in (f"p1/scan7/f{index}_scan7", f"p1/scan8/f{index}_scan8", f"p1/scan9/data/f{index}"):
                s3.put_object(Bucket="mx1", Key=key, Body=b"frame")
        latest = mount.get_path("/mx1/p1/latest")
        os.symlink("scan7", latest)
        os.symlink("data", mount.get_path("/mx1/p1/scan9/current"))
        cluster.run_command("wait", "--remote-safe", "/mx1")

        def replace_link():
            os.unlink(latest)
            os.symlink("scan8", latest)

        def rename_target():
            cluster.run_command("mv", "/mx1/p1/scan9/data", "/mx1/p1/scan9/old")

        reader = create_s3_client(cluster, key=create_reader_key(cluster))
        results = [
            list_keys_with_change(reader, "p1/latest/", replace_link),
            list_keys_with_change(reader, "p1/scan9/", rename_target),
        ]
        holds = all(paged_keys in (None, before, after) for before, paged_keys, after in results)
        require_promise(
            holds,
            f"one state each, such as {[result[0] for result in results]}, or an error",
            [result[1] for result in results],
        )
