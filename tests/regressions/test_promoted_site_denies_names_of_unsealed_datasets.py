"""After a promotion, North says "not found" for acknowledged files in finished directories that could still gain names.

A finished proposal gains new datasets, and a finished dataset gains restored files. Before the promotion North answers
exit status 4 for both paths; afterwards it answers 3, and `get -r` calls the proposal complete.
The control omits `finish`.
"""

import tempfile

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PATHS = {"new dataset": "/mx1/p1/scan2/frame", "restored file": "/mx1/p1/scan1/frame"}


def test_promoted_site_denies_names_of_unsealed_datasets():
    with open_cluster() as cluster, tempfile.TemporaryDirectory() as output_directory:

        def get_exit_statuses():
            return {
                case: cluster.run_command("stat", path, site="north", expected_status=None).returncode
                for case, path in PATHS.items()
            }

        cluster.put_bytes(PATHS["restored file"], b"frame")
        cluster.run_command("rm", PATHS["restored file"])
        if not IS_CONTROL:
            cluster.run_command("finish", "/mx1/p1/scan1")
            cluster.run_command("finish", "/mx1/p1")
        cluster.run_command("wait", "--remote-safe", "/mx1")
        cluster.cut_wan()
        cluster.run_command("restore", PATHS["restored file"])
        cluster.put_bytes(PATHS["new dataset"], b"frame")
        before = get_exit_statuses()
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        after = get_exit_statuses()
        tree = cluster.run_command(
            "get", "-r", "--json", "/mx1/p1", output_directory, site="north", expected_status=None
        )
        require_promise(
            3 not in after.values(),
            "exit status 4 for both acknowledged files",
            (
                f"before the promotion {before}, after it {after}; get -r exited with {tree.returncode}:"
                f" {tree.stdout.decode().strip()}"
            ),
        )
