"""After one file of a removed dataset is restored, a repeated `declare-primary-lost` omits its other deleted files.

They are the only copies of a move, and `resume-purges` would end them. With --control nothing is restored.
"""

from two_site_scenarios import lose_primary, open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATHS = [f"/b/p/source/{name}" for name in "abc"]


def test_loss_report_omits_deletions_after_restore():
    with open_cluster() as (cluster, _):
        for path in PATHS:
            cluster.put_bytes(path, path.encode())
        cluster.run_command("rm", "-r", "/b/p/source")
        wait_until_remote_safe(cluster)
        lose_primary(cluster)
        if not IS_CONTROL:
            cluster.run_command("restore", PATHS[0], site="north")
        report = cluster.run_json_lines_command("admin", "declare-primary-lost", "--yes", site="north")
        reported_paths = sorted(row["path"] for row in report if row["type"] == "deletion")
        deleted = cluster.run_json_lines_command("ls", "-r", "--deleted", "/", site="north")
        restorable_paths = sorted(row["path"] for row in deleted)
        require_promise(
            reported_paths == restorable_paths, f"the report lists {restorable_paths}", f"it lists {reported_paths}"
        )
