"""With another user agent, `rclone move --checksum` takes a retake of equal size for the stored file, and deletes it.

With --control rclone sends its own user agent.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise


@pytest.mark.needs_current_clients
def test_rclone_with_other_user_agent_deletes_retake():
    with open_cluster("--sites=1") as (cluster, work_directory):
        cluster.put_bytes("/mx1/p1/scan/frame", b"take 1")
        retake = work_directory / "frame"
        retake.write_bytes(b"take 2")
        options = ("--checksum", "--retries", 1, *(() if IS_CONTROL else ("--user-agent", "beamline-archiver")))
        move = run_client(cluster, "rclone", "move", *options, work_directory, "store:mx1/p1/scan")
        stored_content = cluster.get_bytes("/mx1/p1/scan/frame")
        require_promise(
            retake.exists() or stored_content == b"take 2",
            "the retake is stored, or remains on the local disk",
            f"exit status={move.returncode}, local file exists={retake.exists()}, stored content={stored_content!r}",
        )
