"""A rejoined site destroys its only copy of a remote-safe file that the promoted site has moved to another dataset.

Before it accepts a rejoin, the promoted site purges the source without a search for copies. After the rejoin, the purge
replicates before the target, and the promoted site is lost. With --control the purge follows the rejoin.
"""

from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
    wait_until,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SOURCE_DATASET, TARGET_DATASET = "/b/p/raw", "/b/p/archive"
SOURCE_PATH, TARGET_PATH = f"{SOURCE_DATASET}/frame", f"{TARGET_DATASET}/frame"
CONTENT = b"moved"


def rejoin_primary(cluster):
    restart_lost_primary(cluster)
    cluster.run_command("admin", "rejoin", "--not-restored", "--yes")


def is_source_unlisted(cluster, *options):
    listing = try_command(cluster, "ls", "-r", *options, SOURCE_DATASET)
    return listing.returncode == 0 and b"frame" not in listing.stdout


def test_rejoined_site_applies_purge_before_target_of_move():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, CONTENT)
        cluster.run_command("finish", SOURCE_DATASET)
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        lose_primary(cluster)
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        cluster.run_command("stage", TARGET_DATASET, site="north")  # Prevents the replication of the target.
        cluster.put_bytes(TARGET_PATH, CONTENT, site="north")
        cluster.run_command("rm", SOURCE_PATH, site="north")
        if IS_CONTROL:
            rejoin_primary(cluster)
        purge = try_command(cluster, "admin", "purge", "--yes", SOURCE_DATASET, site="north")
        assert purge.returncode == 0 or b"may have been moved" in purge.stderr, format_result(purge)
        if not IS_CONTROL:
            rejoin_primary(cluster)
        wait_until_remote_safe(cluster, "north", SOURCE_DATASET)
        wait_until(lambda: is_source_unlisted(cluster), "the rejoined site has the deletion")
        if purge.returncode == 0:
            wait_until(lambda: is_source_unlisted(cluster, "--deleted"), "the rejoined site has the purge")
        lose_primary(cluster, "north", "primary")
        restore = try_command(cluster, "restore", SOURCE_PATH)
        paths = {SOURCE_PATH, TARGET_PATH, *(path for path in list_entries(cluster, "primary") if "frame" in path)}
        reads = [try_command(cluster, "get", path, "-") for path in sorted(paths)]
        require_promise(
            any(read.stdout == CONTENT for read in reads),
            "the remaining site has the bytes at some path, or can restore them",
            [format_result(result) for result in (restore, *reads) if result.returncode],
        )
