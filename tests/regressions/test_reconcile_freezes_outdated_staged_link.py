"""The primary is rolled back to before the finish of a staging dataset. `admin reconcile` displaces an outdated staged
file, but finishes the dataset with an outdated link and mode. With --control the copy precedes the link and the file.
"""

import os

from local_cluster import wait_until
from two_site_scenarios import open_cluster, snapshot_site, try_command, wait_for_contact, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/analysis"


def put_version(cluster, source_directory, result_name, notes_mode):
    source_directory.mkdir()
    (source_directory / result_name).write_text(result_name)
    (source_directory / "latest").symlink_to(result_name)
    (source_directory / "notes").write_text("notes")
    (source_directory / "notes").chmod(notes_mode)
    cluster.run_command("put", "-r", source_directory, DATASET)


def read_version(cluster, output_directory):
    cluster.run_command("get", "-r", DATASET, output_directory, site="north")
    return os.readlink(output_directory / "latest"), oct((output_directory / "notes").stat().st_mode)


def test_reconcile_freezes_outdated_staged_link():
    with open_cluster() as (cluster, scratch_directory):
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.run_command("stage", DATASET)
        if not IS_CONTROL:
            put_version(cluster, scratch_directory / "first", "result1", 0o644)
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        if not IS_CONTROL:
            cluster.run_command("rm", f"{DATASET}/notes")
        put_version(cluster, scratch_directory / "second", "result2", 0o600)
        cluster.run_command("finish", DATASET)
        wait_until_remote_safe(cluster)
        expected = read_version(cluster, scratch_directory / "before")
        roll_back_primary()
        wait_until(lambda: DATASET.encode() in try_command(cluster, "admin", "diverged").stdout, "the dataset diverges")
        report = cluster.run_command("admin", "reconcile", "/", "--yes", site="north").stdout
        wait_until_remote_safe(cluster)
        actual = read_version(cluster, scratch_directory / "after")
        require_promise(actual == expected, f"the remote-safe link target and mode {expected}", f"{actual}; {report=}")
