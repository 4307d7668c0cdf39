"""`follow PROPOSAL --output-directory DIR` silently stops downloading a dataset whose local directory was moved away.

While the dataset is idle, DIR/scan1 is moved to an archive. The follower prints the later file events, downloads none
of them and exits with 0; `--resume` then continues after them. `--control` copies the directory instead.
"""

import shutil
import subprocess
import time

from client_scenarios import open_cluster
from local_cluster import wait_until
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"


def test_follow_proposal_prints_events_that_it_does_not_apply():
    with open_cluster("--sites=1") as (cluster, work_directory):
        mirror, archive, log_path = work_directory / "mirror", work_directory / "archive", work_directory / "log"
        arguments = ["follow", PROPOSAL, "--json", "--output-directory", mirror, "--resume", log_path]
        cluster.put_bytes(f"{PROPOSAL}/scan1/a.h5", b"a")
        with open(log_path, "ab") as log:
            follower = cluster.start_command(*arguments, stdout=log, stderr=subprocess.PIPE)
        wait_until(lambda: "a.h5" in log_path.read_text(), "the first file event is printed", 30)
        time.sleep(7)  # The follower treats a dataset as idle after 5 s.
        (shutil.copytree if IS_CONTROL else shutil.move)(mirror / "scan1", archive)
        cluster.put_bytes(f"{PROPOSAL}/scan1/b.h5", b"b")
        cluster.run_command("finish", f"{PROPOSAL}/scan1")
        cluster.run_command("finish", PROPOSAL)
        _, messages = follower.communicate(timeout=60)
        is_printed = "b.h5" in log_path.read_text()
        resumed_status = cluster.run_command(*arguments, expected_status=None).returncode
        copy_count = len(list(work_directory.rglob("b.h5")))
        require_promise(
            copy_count > 0 or (not is_printed and follower.returncode != 0),
            "b.h5 is downloaded before its event is printed, or the command stops with an error",
            f"is_printed={is_printed}, exit status {follower.returncode}, stderr={messages!r}, "
            f"resumed_status={resumed_status}, local copies of b.h5: {copy_count}",
        )
