"""One key range of a dataset is damaged in every store of its shard. The shard's other datasets become unreadable.

With --control one store stays intact.
"""

from core_scenarios import open_cluster
from site_checks import set_operation_timeout
from test_store_damage import DATASET, ENTRY_TABLE, FILE_COUNT, SITE, damage_table, stop_with_trimmed_log
from two_site_scenarios import format_result, try_command
from verdict import IS_CONTROL, known_issue, require_promise

OTHER_PATH = "/mx/p1/scan/frame"


@known_issue
def test_range_damaged_in_every_store_stops_shard():
    with open_cluster(*SITE) as cluster:
        cluster.put_bytes(OTHER_PATH, b"frame")
        fill_options = ("--files", FILE_COUNT, "--datasets", 1, "--writers", 64, "--threads", 1)
        cluster.run_command("bench", "fill", "run", *fill_options)
        servers = stop_with_trimmed_log(cluster)
        for server in servers[1:] if IS_CONTROL else servers:
            damage_table(server, ENTRY_TABLE)
        cluster.start_cluster()
        set_operation_timeout(cluster, "60s" if IS_CONTROL else "8s")
        print(f"ls exits with {try_command(cluster, 'ls', DATASET).returncode}")
        read = try_command(cluster, "get", OTHER_PATH, "-")
        require_promise(read.stdout == b"frame", "the file of the other dataset", format_result(read))
