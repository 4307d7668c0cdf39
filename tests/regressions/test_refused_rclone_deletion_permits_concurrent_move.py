"""One rclone's refused deletion of a key below a link lets another's move onto that key delete the only copy.

The test sends the requests of both in that order. With --control the refused deletion is that of the aws cli.
"""

from client_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, send_request
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


def test_refused_rclone_deletion_permits_concurrent_move():
    with open_cluster("--sites=1") as (cluster, tree):
        cluster.put_bytes(f"{DATASET}/raw/frame.h5", b"frame")
        (tree / "latest").symlink_to("raw")
        cluster.run_command("put", "-r", tree, DATASET)

        def get_status(method, directory, user_agent="rclone/v1.73"):
            path, headers = f"{DATASET}/{directory}/frame.h5", {"user-agent": user_agent}
            return send_request(get_endpoint(cluster), get_admin_key(cluster), method, path, headers=headers)[0]

        assert get_status("HEAD", "latest") == 200
        assert get_status("DELETE", "latest", "aws-cli/2" if IS_CONTROL else "rclone/v1.73") == 409
        status = get_status("DELETE", "raw")
        require_promise(status == 409, "the move's deletion is refused", f"status={status}")
