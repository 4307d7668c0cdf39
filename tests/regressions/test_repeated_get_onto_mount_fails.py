"""Repeating `get -r` onto the mount fails for every file and link, and leaves a partial file in the dataset.

With --control the destination is a staging dataset, whose entries can be replaced.
"""

from client_scenarios import open_cluster, read_tree
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

SOURCE, DESTINATION = "/mx1/p1/scan", "/mx1/p1/copy"
RESUMABLE_BYTES = 16 << 20


def test_repeated_get_onto_mount_fails():
    with open_cluster("--sites=1") as (cluster, tree), open_mount(cluster) as mount:
        (tree / "small").write_bytes(b"small")
        (tree / "large").write_bytes(b"x" * RESUMABLE_BYTES)
        (tree / "link").symlink_to("small")
        cluster.run_command("put", "-r", tree, SOURCE)
        if IS_CONTROL:
            cluster.run_command("stage", DESTINATION)
        output_directory = mount.get_path(DESTINATION)
        for _ in range(2):
            result = cluster.run_command("get", "-r", SOURCE, output_directory, expected_status=None)
            require_promise(result.returncode == 0, "exit status 0", result.stderr.decode())
        if not IS_CONTROL:
            cluster.run_command("get", f"{SOURCE}/large", output_directory / "small", expected_status=1)
        assert read_tree(output_directory) == read_tree(tree)
        cluster.run_command("finish", DESTINATION)
        events = cluster.run_command("follow", DESTINATION).stdout.decode()
        require_promise(".paldera-" not in events, "no event for a temporary name", events)
