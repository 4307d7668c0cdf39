"""`admin reconcile` always fails if the dataset that must take a second copy is finished at the primary.

With --control /reconciled is not finished.
"""

from two_site_scenarios import open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/reconciled/notes"


def test_reconcile_fails_without_writable_second_copy():
    with open_cluster() as (cluster, scratch_directory):
        cluster.run_command("mkdir", "/reconciled")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(PATH, b"only at North")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        roll_back_primary()
        cluster.put_bytes(PATH, b"other bytes")
        if not IS_CONTROL:
            cluster.run_command("finish", "/reconciled")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "North has diverged", "north")

        results = [try_command(cluster, "admin", "reconcile", "/", "--yes", site="north") for _ in range(2)]
        require_promise(
            results[-1].returncode == 0,
            "reconcile succeeds",
            f"exit statuses={[result.returncode for result in results]}: {results[-1].stderr[-300:]!r}",
        )
