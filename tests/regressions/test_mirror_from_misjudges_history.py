"""`follow --from N --output-directory` refuses the current history, also after the run that its error asks for.

With --control the site is not rolled back.
"""

import os

from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command
from verdict import IS_CONTROL, require_promise


def follow_until_name(cluster, arguments, name):
    """Return the sequence number after the event of `name`."""
    follower = cluster.start_command(*arguments)
    line = next(line for line in follower.stdout if line.endswith(f"/{name}\n".encode()))
    follower.terminate()
    follower.wait()
    return int(line.split()[0]) + 1


def mirror_replaced_history(cluster, scratch_directory, path):
    arguments = ("follow", path, "--output-directory", scratch_directory / "mirror")
    cluster.put_bytes(f"{path}/common", b"common")
    roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
    cluster.put_bytes(f"{path}/seen", b"seen")
    next_sequence = follow_until_name(cluster, arguments, "seen")
    if not IS_CONTROL:
        roll_back_site()
    return arguments, next_sequence


def test_mirror_from_is_refused_after_run_from_start():
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        arguments, _ = mirror_replaced_history(cluster, scratch_directory, "/b/p/scan")
        cluster.run_command("mkdir", "/b/p/scan/frames")
        next_sequence = follow_until_name(cluster, arguments, "frames")
        cluster.put_bytes("/b/p/scan/frames/first", b"first")
        cluster.run_command("finish", "/b/p/scan")
        follow = try_command(cluster, *arguments, "--from", next_sequence)
        require_promise(follow.returncode == 0, "a number of the current history is accepted", format_result(follow))
        repetition = try_command(cluster, *arguments, "--from", next_sequence)
        require_promise(repetition.returncode == 0, "the number is accepted again", format_result(repetition))


def test_mirror_from_rejects_applied_prefix_of_replaced_history():
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        output_directory = scratch_directory / "mirror"
        output_directory.mkdir()  # A follower records no applied prefix in a directory that it creates.
        arguments, next_sequence = mirror_replaced_history(cluster, scratch_directory, "/b/p/scan")
        assert "user.paldera.applied_prefix" in os.listxattr(output_directory)
        cluster.put_bytes("/b/p/scan/unseen", b"unseen")
        cluster.run_command("finish", "/b/p/scan")
        follow = try_command(cluster, *arguments, "--from", next_sequence)
        require_promise(
            b"replaced history" in follow.stderr or (output_directory / "unseen").exists(),
            "the follower fails or downloads every file",
            format_result(follow),
        )
