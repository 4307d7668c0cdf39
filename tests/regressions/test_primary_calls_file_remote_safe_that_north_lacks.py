"""North is rolled back during a WAN cut, and the primary still reports a file that North lacks as remote-safe.

With --control North is not rolled back.
"""

from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx/p1/scan/frame"


def test_primary_calls_file_remote_safe_that_north_lacks():
    with open_cluster() as (cluster, scratch_directory):
        roll_back_north = snapshot_site(cluster, "north", scratch_directory / "snapshot")
        cluster.put_bytes(FILE_PATH, b"frame")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            roll_back_north()
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        is_remote_safe = cluster.run_json_command("stat", FILE_PATH)["remote_safe"]
        read = try_command(cluster, "get", FILE_PATH, "-", site="north")
        require_promise(
            read.stdout == b"frame" or not is_remote_safe,
            "the promoted North returns a file with remote_safe=True",
            f"remote_safe={is_remote_safe}; get at North: {format_result(read)}",
        )
        if not IS_CONTROL:
            entries = [cluster.run_json_command("stat", path) for path in (FILE_PATH, "/mx/p1")]
            entries += cluster.run_json_lines_command("ls", "-r", "/mx")
            assert {(entry["remote_safe"], entry["acknowledged"]) for entry in entries} == {(False, True)}
