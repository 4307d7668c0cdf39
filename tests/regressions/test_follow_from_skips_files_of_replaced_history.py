"""`follow --from N` continues after a rollback has given the earlier sequence numbers to other files, and omits those.

With --control the site is not rolled back.
"""

from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command
from verdict import IS_CONTROL, known_issue, require_promise

DATASET = "/mx/p1/scan"


@known_issue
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
            follow.returncode != 0 or b"unseen" in follow.stdout, "the new file, or an error", format_result(follow)
        )


def test_mirror_from_skips_files_of_replaced_history():
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        arguments = ("follow", DATASET, "--output-directory", scratch_directory / "mirror")
        unseen_path = scratch_directory / "mirror/frames/unseen"
        cluster.put_bytes(f"{DATASET}/frames/common", b"common")
        roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(f"{DATASET}/frames/seen", b"seen")
        next_sequence = cluster.run_json_command("stat", f"{DATASET}/frames/seen")["sequence"] + 1
        follower = cluster.start_command(*arguments)
        assert any(line.endswith(b"/seen\n") for line in follower.stdout)
        follower.terminate()
        follower.wait()
        if not IS_CONTROL:
            roll_back_site()
        cluster.put_bytes(f"{DATASET}/frames/unseen", b"unseen")
        cluster.run_command("finish", DATASET)
        follow = try_command(cluster, *arguments, "--from", next_sequence)
        require_promise(
            b"replaced history" in follow.stderr or unseen_path.exists(),
            "the new file, or an error",
            format_result(follow),
        )
        cluster.run_command(*arguments)
        cluster.run_command(*arguments, "--from", next_sequence)
        assert unseen_path.read_bytes() == b"unseen"
