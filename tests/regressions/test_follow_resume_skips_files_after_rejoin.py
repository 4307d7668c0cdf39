"""`follow PROPOSAL --resume LOG` silently skips files after `admin rejoin` has renumbered the dataset's events.

The follower is restarted with the documented command, as its error message ("start it again") asks. LOG has the time of
each event, but only the sequence numbers are loaded. A restarted follower that fails with an error passes.
--control has no unreplicated changes of attributes, so that the sequence numbers stay the same.
"""

import os
import subprocess

from client_scenarios import open_cluster
from guard_scenarios import promote_north_and_fence_primary
from local_cluster import wait_until
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"
DATASET = f"{PROPOSAL}/scan7"
LATER_NAMES = ["later_1.h5", "later_2.h5", "later_3.h5"]


def test_follow_resume_skips_files_after_rejoin():
    with open_cluster() as (cluster, work_directory):
        log_path, output_directory = work_directory / "log", work_directory / "mirror"

        def start_follower():
            options = ["--json", "--resume", log_path, "--output-directory", output_directory]
            with open(log_path, "ab") as log:
                return cluster.start_command("follow", PROPOSAL, *options, stdout=log, stderr=subprocess.PIPE)

        cluster.put_bytes(f"{DATASET}/first.h5", b"first")
        cluster.run_command("wait", "--remote-safe", "/")
        follower = start_follower()
        cluster.cut_wan()
        client = create_s3_client(cluster)
        for index in range(3):
            request = {"Bucket": "mx1", "Key": f"p1/scan7/unreplicated_{index}.h5", "Body": b"%d" % index}
            client.put_object(**request)
            if not IS_CONTROL:
                client.put_object(**request, Metadata={"quality": "good"})
        cluster.put_bytes(f"{DATASET}/last.h5", b"last")
        wait_until(lambda: b"last.h5" in log_path.read_bytes(), "the follower has printed last.h5")
        promote_north_and_fence_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", timeout_s=100)
        for name in LATER_NAMES:
            cluster.put_bytes(f"{DATASET}/{name}", name.encode(), site="north")
        for path in (DATASET, PROPOSAL):
            cluster.run_command("finish", path, site="north")
        cluster.run_command("wait", "--remote-safe", "/", "--timeout", 60, site="north")
        print("first follower:", follower.communicate(timeout=60)[1].decode(), "exit status", follower.returncode)

        follower = start_follower()
        print("second follower:", follower.communicate(timeout=60)[1].decode())
        print(log_path.read_text())
        missing_names = sorted(set(LATER_NAMES) - set(os.listdir(output_directory / "scan7")))
        got = f"exit status {follower.returncode}; missing from the output directory: {missing_names}"
        require_promise(follower.returncode != 0 or not missing_names, "every file or an error", got)
