"""The multipart parts of a revoked key keep a proposal at its quota, and an admin can neither list nor abort them.

With --control the key aborts its upload before it is revoked.
"""

import time

from guard_scenarios import create_key, open_cluster
from s3_scenarios import create_s3_client, get_http_status
from verdict import IS_CONTROL, require_promise

ENFORCEMENT_DELAY_S = 5


def test_parts_of_revoked_key_hold_quota():
    with open_cluster("--sites=1") as cluster:
        cluster.put_bytes("/mx1/p1/scan/first", b"first")
        cluster.run_command("admin", "proposal", "quota", "/mx1/p1", "1MB")
        key = create_key(cluster, "--read", "/mx1/p1", "--write", "/mx1/p1")
        client = create_s3_client(cluster, key=key)
        upload = {"Bucket": "mx1", "Key": "p1/scan/large"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        client.upload_part(**upload, PartNumber=1, Body=b"x" * 2_000_000)
        if IS_CONTROL:
            client.abort_multipart_upload(**upload)
        cluster.run_command("key", "revoke", key["access_key"])
        abort_status = get_http_status(create_s3_client(cluster).abort_multipart_upload, **upload)
        cluster.run_command("finish", "/mx1/p1/scan")
        cluster.run_command("admin", "purge", "--yes", "/mx1/p1")
        time.sleep(ENFORCEMENT_DELAY_S)
        write = cluster.run_command("put", "-", "/mx1/p1/next/frame", stdin=b"frame", expected_status=None)
        require_promise(
            write.returncode == 0,
            "a proposal with 5 bytes of files accepts a file",
            f"abort_status={abort_status}; put has exit status {write.returncode}: {write.stderr!r}",
        )
