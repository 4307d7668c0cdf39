"""`aws s3 cp OBJECT OBJECT --metadata-directive REPLACE --content-type TYPE` exits with 0 and changes nothing above 8
MiB.

The aws cli copies such an object with UploadPartCopy.
--control uses an object of 1 MiB, which it copies with CopyObject.
"""

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client, run_client
from verdict import IS_CONTROL, require_promise


@pytest.mark.needs_current_clients
def test_multipart_self_copy_keeps_old_metadata():
    with open_cluster("--sites=1") as cluster:
        client, name = create_s3_client(cluster), {"Bucket": "mx1", "Key": "p1/scan/a.h5"}
        client.put_object(**name, Body=bytes((1 if IS_CONTROL else 9) << 20), ContentType="text/plain")
        url = "s3://mx1/p1/scan/a.h5"
        options = ("--metadata-directive", "REPLACE", "--content-type", "application/x-hdf5")
        result = run_client(cluster, "aws", "s3", "cp", url, url, *options)
        content_type = client.head_object(**name)["ContentType"]
        holds = content_type == "application/x-hdf5" or result.returncode != 0
        require_promise(
            holds, "application/x-hdf5", f"exit status {result.returncode} and {content_type} {result.stderr[:200]}"
        )
