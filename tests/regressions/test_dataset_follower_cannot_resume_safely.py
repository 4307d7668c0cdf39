"""A follower of one dataset can resume only with a bare sequence number, so it cannot notice a rollback.

With --control the site is not rolled back.
"""

import json

import paldera
from s3_scenarios import get_admin_key, get_endpoint
from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command
from verdict import IS_CONTROL, require_promise

DATASET = "/mx/p1/scan"


def test_dataset_follower_cannot_resume_safely():
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        log_path, output_directory = scratch_directory / "log", scratch_directory / "mirror"
        arguments = ("follow", DATASET, "--json", "--resume", log_path)
        cluster.put_bytes(f"{DATASET}/seen", b"seen")
        with cluster.start_command(*arguments, "--output-directory", output_directory) as follower:
            log_path.write_bytes(follower.stdout.readline())
            follower.terminate()
        require_promise(b"seen" in log_path.read_bytes(), "the first event", f"exit status {follower.returncode}")
        if not IS_CONTROL:
            roll_back_site()
        cluster.put_bytes(f"{DATASET}/unseen", b"unseen")
        cluster.run_command("finish", DATASET)

        follow = try_command(cluster, *arguments)
        expected_paths = [f"{DATASET}/unseen", DATASET] if IS_CONTROL else []
        paths = [json.loads(line)["path"] for line in follow.stdout.splitlines()]
        is_refused = follow.returncode == 1 and b"replaced the history" in follow.stderr
        require_promise(
            paths == expected_paths and is_refused != IS_CONTROL, "the new file, or an error", format_result(follow)
        )

        key, time_unix_ns = get_admin_key(cluster), json.loads(log_path.read_text())["time_unix_ns"]
        connection = paldera.Connection(get_endpoint(cluster), key["access_key"], key["secret_key"])
        events = paldera.follow(DATASET, from_sequence=2, previous_time_unix_ns=time_unix_ns, connection=connection)
        try:
            outcome = next(events).path
        except paldera.PalderaError as error:
            outcome = error.status
        require_promise(outcome == (f"{DATASET}/unseen" if IS_CONTROL else 409), "the new file, or 409", str(outcome))
