"""`follow --from N` continues after a rollback has given the earlier sequence numbers to other files, and omits those.

With --control the site is not rolled back.
"""

import json

from guard_scenarios import run_with_key
from s3_scenarios import get_admin_key, get_endpoint
from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command
from verdict import IS_CONTROL, require_promise

DATASET = "/mx/p1/scan"


def test_follow_from_skips_files_of_replaced_history():
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(f"{DATASET}/seen", b"seen")
        next_sequence = cluster.run_json_command("stat", f"{DATASET}/seen")["sequence"] + 1
        if not IS_CONTROL:
            roll_back_site()
        cluster.put_bytes(f"{DATASET}/unseen", b"unseen")
        cluster.run_command("finish", DATASET)
        follow = try_command(cluster, "follow", DATASET, "--from", next_sequence)
        require_promise(
            follow.returncode == 2 and b"--any-history" in follow.stderr,
            "exit status 2, and a message that names --any-history",
            format_result(follow),
        )


def follow_until_name(cluster, arguments, name):
    """Return the id of the event of `name`."""
    with cluster.start_command(*arguments, "--json") as follower:
        event = next(event for event in map(json.loads, follower.stdout) if event["path"].endswith(f"/{name}"))
        follower.terminate()
    return event["id"]


def test_mirror_from_skips_files_of_replaced_history():
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        arguments = ("follow", DATASET, "--output-directory", scratch_directory / "mirror")
        unseen_path = scratch_directory / "mirror/frames/unseen"
        cluster.put_bytes(f"{DATASET}/frames/common", b"common")
        roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(f"{DATASET}/frames/seen", b"seen")
        event_id = follow_until_name(cluster, arguments, "seen")
        if not IS_CONTROL:
            roll_back_site()
        cluster.put_bytes(f"{DATASET}/frames/unseen", b"unseen")
        cluster.run_command("finish", DATASET)
        for options in ((), ("--endpoint", get_endpoint(cluster))):
            follow = run_with_key(cluster, get_admin_key(cluster), *arguments, "--after", event_id, *options)
            require_promise(
                b"replaced the history" in follow.stderr or unseen_path.exists(),
                "the new file, or an error",
                format_result(follow),
            )
        # An id of the current history is accepted, also repeatedly.
        event_id = follow_until_name(cluster, arguments, "unseen")
        for _ in range(2):
            cluster.run_command(*arguments, "--after", event_id)
        assert unseen_path.read_bytes() == b"unseen"
