"""A private directory that `restore` has made again counts as implicit, so S3 removes it with its last object. The
next PUT makes it again without its mode.

With --control the directory is never removed and restored.
"""

import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise


def test_s3_removes_restored_private_directory():
    with open_cluster("--sites=1") as cluster:
        cluster.put_bytes("/b/p/scan/private/first", b"first")
        with open_mount(cluster) as mount:
            os.chmod(mount.get_path("/b/p/scan/private"), 0o700)
        if not IS_CONTROL:
            cluster.run_command("rm", "-r", "/b/p/scan/private")
            cluster.run_command("restore", "-r", "/b/p/scan/private")
        client = create_s3_client(cluster)
        client.delete_object(Bucket="b", Key="p/scan/private/first")
        client.put_object(Bucket="b", Key="p/scan/private/second", Body=b"second")
        mode = cluster.run_json_command("stat", "/b/p/scan/private").get("mode")
        require_promise(mode == "0700", "mode='0700'", f"{mode=}")
