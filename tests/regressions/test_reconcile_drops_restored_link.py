"""`admin reconcile` drops a remote-safe symbolic link that was restored after the primary's copy, and does not report
it.

With --control the entry is a file.
"""

from two_site_scenarios import list_entries, open_cluster, snapshot_site, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/d/latest"


def test_reconcile_drops_restored_link():
    with open_cluster() as (cluster, scratch_directory):
        tree = scratch_directory / "tree"
        tree.mkdir()
        (tree / "frame").write_bytes(b"frame")
        if IS_CONTROL:
            (tree / "latest").write_bytes(b"latest")
        else:
            (tree / "latest").symlink_to("frame")
        cluster.run_command("put", "-r", tree, "/b/p/d")
        cluster.run_command("rm", PATH)
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.run_command("restore", PATH)
        wait_until_remote_safe(cluster)
        roll_back_primary()
        cluster.wait_for_status(lambda status: status.get("diverged_dataset_count"), "a dataset has diverged", "north")
        report = cluster.run_command("admin", "reconcile", "/", "--yes", site="north").stdout.decode()
        wait_until_remote_safe(cluster)
        copies = [
            f"{site}:{path}"
            for site in ("primary", "north")
            for path in list_entries(cluster, site)
            if path.endswith(PATH)
        ]
        got = f"copies={copies}, report={report.strip()!r}"
        require_promise(bool(copies) or PATH in report, f"{PATH} is merged, or named in the report", got)
