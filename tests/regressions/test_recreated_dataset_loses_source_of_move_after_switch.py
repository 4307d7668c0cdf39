"""After a switch and a promotion, the source of a move is purged without --force if its dataset was created again.

The promoted site wrote the source before the switch, so only its dataset's flag marks it as the peer's, and a `put`
that creates the dataset again clears that flag. The rejoined site applies the purge before it has the target.
With --control the dataset is created again only after the purge.
"""

from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    update_role_settings,
    wait_for_contact,
    wait_until,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SOURCE_DATASET, TARGET_DATASET = "/b/p/raw", "/b/p/archive"
SOURCE_PATH, TARGET_PATH = f"{SOURCE_DATASET}/frame", f"{TARGET_DATASET}/frame"
CONTENT = b"moved"


def is_source_listed(cluster, *options):
    return SOURCE_PATH.encode() in cluster.run_command("ls", "-r", "--json", *options, "/b", site="north").stdout


def test_recreated_dataset_loses_source_of_move_after_switch():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, CONTENT)
        cluster.run_command("finish", SOURCE_DATASET)
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.run_command("admin", "switch-roles", "north", "--yes")
        update_role_settings(cluster, "north", "primary")
        wait_until_remote_safe(cluster, "north")
        lose_primary(cluster, "north", "primary")
        cluster.run_command("admin", "resume-purges", "--yes")
        cluster.run_command("stage", TARGET_DATASET)  # Prevents the replication of the target.
        cluster.put_bytes(TARGET_PATH, CONTENT)
        cluster.run_command("finish", "/b/p")  # Permits the removal of its datasets.
        cluster.run_command("rm", "-r", SOURCE_DATASET)
        if not IS_CONTROL:
            cluster.put_bytes(f"{SOURCE_DATASET}/new", b"new")
        purge = try_command(cluster, "admin", "purge", "--yes", SOURCE_DATASET)
        print("purge:", format_result(purge), flush=True)
        assert purge.returncode == 0 or b"may have been moved" in purge.stderr, format_result(purge)
        restart_lost_primary(cluster, "north")
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", site="north")
        cluster.put_bytes(f"{SOURCE_DATASET}/marker", b"follows the purge")
        wait_until_remote_safe(cluster, "primary", f"{SOURCE_DATASET}/marker")
        wait_until(lambda: not is_source_listed(cluster), "the rejoined site has the deletion")
        lose_primary(cluster)
        restore = try_command(cluster, "restore", SOURCE_PATH, site="north")
        paths = {SOURCE_PATH, TARGET_PATH, *(path for path in list_entries(cluster, "north") if "frame" in path)}
        reads = [try_command(cluster, "get", path, "-", site="north") for path in sorted(paths)]
        require_promise(
            any(read.stdout == CONTENT for read in reads),
            "the remaining site has the bytes at some path, or can restore them",
            [format_result(result) for result in (restore, *reads) if result.returncode],
        )
