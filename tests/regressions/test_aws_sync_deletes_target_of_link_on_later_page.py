"""`aws s3 sync --delete` deletes a file of its destination, and cannot copy the source's link to it.

The aws cli deletes before it has listed the link, so the gateway does not know it. --control lists one page.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

SOURCE, DESTINATION = "/mx1/p1/selected", "/mx1/p1/raw"


@intermittent_known_issue
@pytest.mark.needs_current_clients
def test_aws_sync_deletes_target_of_link_on_later_page():
    with open_cluster("--sites=1") as (cluster, tree):
        cluster.put_bytes(f"{DESTINATION}/frame", b"frame")
        for index in range(50):
            (tree / f"log{index}").write_bytes(b"log")
        (tree / "worst").symlink_to("../raw/frame")
        cluster.run_command("put", "-r", tree, SOURCE)
        arguments = ("--page-size", 1000 if IS_CONTROL else 1, f"s3:/{SOURCE}", f"s3:/{DESTINATION}")
        sync = run_client(cluster, "aws", "s3", "sync", "--delete", *arguments)
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", "/mx1/p1", "-r")]
        require_promise(f"{DESTINATION}/frame" in paths, "the link's target exists", f"exit status {sync.returncode}")
