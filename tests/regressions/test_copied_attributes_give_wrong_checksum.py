"""shutil.copystat() on the mount copies `user.s3.x-amz-checksum-*` to a file with other bytes. The gateway returns it
as that file's checksum, and the aws cli can no longer download the file. --control leaves copystat() out.
"""

import shutil
import tempfile

import pytest

from guard_scenarios import open_cluster
from local_mount import open_mount
from s3_scenarios import create_s3_client, run_client
from verdict import IS_CONTROL, require_promise


@pytest.mark.needs_current_clients
def test_copied_attributes_give_wrong_checksum():
    with open_cluster() as cluster, open_mount(cluster) as mount, tempfile.TemporaryDirectory() as output_directory:
        s3 = create_s3_client(cluster)
        s3.create_bucket(Bucket="mx1")
        s3.put_object(Bucket="mx1", Key="p1/scan7/raw.dat", Body=b"raw", ChecksumAlgorithm="CRC32")
        dataset = mount.get_path("/mx1/p1/scan7")
        (dataset / "corrected.dat").write_bytes(b"corrected")
        if not IS_CONTROL:
            shutil.copystat(dataset / "raw.dat", dataset / "corrected.dat")
        result = run_client(cluster, "aws", "s3", "cp", "s3://mx1/p1/scan7/corrected.dat", output_directory)
        require_promise(
            result.returncode == 0,
            "aws s3 cp exits with 0",
            f"exit status {result.returncode} {result.stderr.strip()[-90:]}",
        )
