"""CopyObject onto itself with x-amz-checksum-algorithm, the way to add a checksum to an object, succeeds and stores
none. A refusal passes. --control copies to another key.
"""

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client, get_http_status
from verdict import IS_CONTROL, require_promise


def test_self_copy_stores_no_checksum():
    with open_cluster() as cluster:
        s3 = create_s3_client(cluster)
        cluster.run_command("mkdir", "/mx1")
        cluster.put_bytes("/mx1/p1/scan7/f1", b"frame")
        name = {"Bucket": "mx1", "Key": "p1/scan7/f2" if IS_CONTROL else "p1/scan7/f1"}
        options = {"CopySource": "mx1/p1/scan7/f1", "ChecksumAlgorithm": "SHA256", "MetadataDirective": "REPLACE"}
        status = get_http_status(s3.copy_object, **name, **options)
        checksum = s3.head_object(**name, ChecksumMode="ENABLED").get("ChecksumSHA256")
        require_promise(
            status != 200 or checksum is not None,
            "a SHA-256 checksum, or a refusal",
            f"HTTP {status}, checksum {checksum}",
        )
