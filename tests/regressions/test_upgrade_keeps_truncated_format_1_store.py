"""Release 0.1.0 seeds a replica from a damaged store without an error. The upgrade takes the truncated store as true.

The damaged stores are removed, as 0.1.0 does when it finds the damage. With --control no store is damaged.
"""

import shutil

from fault_helpers import get_only_shard
from local_cluster import wait_until
from operator_scenarios import OLD_PROGRAM, open_cluster, require_success, run_client, run_program
from test_store_damage import DATASET, ENTRY_TABLE, FILE_COUNT, SITE, damage_table
from verdict import IS_CONTROL, require_promise

FILL_OPTIONS = ("--files", FILE_COUNT, "--datasets", 1, "--writers", 64, "--threads", 1)


def start_old_cluster(cluster):
    require_success(run_program(OLD_PROGRAM, "cluster", "up", cluster.directory))


def upgrade_truncated_store(cluster, table, fill_options):
    require_success(run_client(cluster, "bench", "fill", "run", *fill_options))
    cluster.stop_cluster()
    start_old_cluster(cluster)
    wait_until(lambda: get_only_shard(cluster)["log_segments"][0]["begin_position"] > 0, "the log is trimmed")
    leader, successor, *sources = (cluster.get_server(row["server"]) for row in get_only_shard(cluster)["replicas"])
    cluster.stop_cluster()
    for source in () if IS_CONTROL else (leader, *sources):
        damage_table(source, table)
    shutil.rmtree(successor.state_directory / "metadata")
    start_old_cluster(cluster)
    wait_until(lambda: "has seeded" in successor.read_log(), f"{successor.name} is seeded")
    cluster.stop_cluster()
    for source in (leader, *sources):
        shutil.rmtree(source.state_directory / "metadata")
    cluster.start_cluster()


def test_upgrade_keeps_truncated_format_1_store():
    with open_cluster(*SITE, program=OLD_PROGRAM) as cluster:
        upgrade_truncated_store(cluster, ENTRY_TABLE, FILL_OPTIONS)
        listing = run_client(cluster, "ls", DATASET, "--json")
        file_count = len(listing.stdout.splitlines())
        require_promise(
            listing.returncode != 0 or file_count == FILE_COUNT,
            f"an error, or {FILE_COUNT} files",
            f"exit status {listing.returncode} and {file_count} files",
        )
