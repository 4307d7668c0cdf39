"""`rclone move` onto a link to its source deletes the only copy if the destination's remote has another key.

The gateway recorded an alias only if the key of the HEAD could delete the target. Here only the source's key may.
With --control the destination's key also has that delete grant.
"""

import tempfile
from pathlib import Path

import pytest

from guard_scenarios import create_key, open_cluster
from s3_scenarios import create_reader_key, get_endpoint, run_client, send_request
from verdict import IS_CONTROL, require_promise

SOURCE = "/mx1/p1/work"
DESTINATION = "/mx1/p2/selected"


@pytest.mark.needs_current_clients
def test_rclone_move_between_two_keys_deletes_link_target():
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as tree:
        cluster.run_command("stage", SOURCE)
        cluster.put_bytes(f"{SOURCE}/frame.h5", b"frame")
        Path(tree, "frame.h5").symlink_to("../../p1/work/frame.h5")
        cluster.run_command("put", "-r", tree, DESTINATION)
        source_key = create_key(cluster, "--read", "/mx1/p1", "--write", "/mx1/p1", "--delete", "/mx1/p1")
        delete_prefix = "/mx1" if IS_CONTROL else "/mx1/p2"
        destination_key = create_key(cluster, "--read", "/mx1", "--write", "/mx1/p2", "--delete", delete_prefix)
        remote = 'store,access_key_id={access_key},secret_access_key="{secret_key}"'.format(**destination_key)
        arguments = ("move", f"store:{SOURCE[1:]}", f"{remote}:{DESTINATION[1:]}")
        result = run_client(cluster, "rclone", *arguments, key=source_key)
        reader_key = create_reader_key(cluster)
        statuses = {
            path: send_request(get_endpoint(cluster), reader_key, "GET", f"{path}/frame.h5")[0]
            for path in (SOURCE, DESTINATION)
        }
        require_promise(
            200 in statuses.values(), "one readable copy", f"exit status {result.returncode}, and GET is {statuses}"
        )
