"""A recursive listing omits the marker "directory/" that PutObject stored, so s3fs-fuse does not move empty
subdirectories. Its rename of a directory then fails after it has moved the files. Needs Debian's s3fs on PATH.
--control has no empty subdirectory.
"""

import os
import subprocess
import tempfile

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import create_mount_point, is_mounted
from s3_scenarios import get_admin_key, get_endpoint
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


def test_s3fs_fuse_directory_rename_stops_halfway():
    with open_cluster() as cluster, create_mount_point() as mount_point, tempfile.TemporaryDirectory() as home:
        cluster.run_command("mkdir", "/mx1")
        cluster.run_command("stage", DATASET)
        key = get_admin_key(cluster)
        environment = {"AWSACCESSKEYID": key["access_key"], "AWSSECRETACCESSKEY": key["secret_key"], "HOME": home}
        command = ["s3fs", "mx1", mount_point, "-f", "-o", f"url={get_endpoint(cluster)},use_path_request_style"]
        process = subprocess.Popen(command, env={**environment, "PATH": os.environ["PATH"]}, stdout=subprocess.DEVNULL)
        try:
            wait_until(lambda: is_mounted(mount_point), "s3fs has mounted", 30)
            directory = mount_point / "p1/work"
            script = "mkdir -p run/logs && echo x > run/fit.dat" + (" && echo y > run/logs/log" if IS_CONTROL else "")
            subprocess.run(script, shell=True, cwd=directory, check=True, timeout=60)
            result = subprocess.run(
                ["mv", "-T", "run", "done"], cwd=directory, capture_output=True, text=True, timeout=60
            )
        finally:
            process.terminate()
            process.wait(30)
        paths = [entry["path"].removeprefix(DATASET) for entry in cluster.run_json_lines_command("ls", "-r", DATASET)]
        holds = result.returncode == 0 and "/done/logs" in paths and "/run" not in paths
        require_promise(
            holds,
            "mv exits with 0, everything below /done",
            f"exit status {result.returncode} {result.stderr.strip()!r}, {paths}",
        )
