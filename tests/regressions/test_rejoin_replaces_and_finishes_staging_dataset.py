"""`admin rejoin` gives a contested path to the fenced site's bytes, and finishes the promoted site's staging dataset.

An analysis result was finished at the primary but not replicated. After the promotion the analysis runs again at North,
in a staging dataset of the same name. With --control, the dataset at North is an ordinary one.
"""

from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/analysis"
OLD_CONTENT = b"result of the lost primary"
NEW_CONTENT = b"result computed again at the promoted site"


def test_rejoin_replaces_and_finishes_staging_dataset():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/raw/f", b"raw")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/result", OLD_CONTENT)
        cluster.run_command("finish", DATASET)
        lose_primary(cluster)
        if not IS_CONTROL:
            cluster.run_command("stage", DATASET, site="north")
        cluster.put_bytes(f"{DATASET}/result", NEW_CONTENT, site="north")
        restart_lost_primary(cluster)
        print(format_result(try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)))

        content = cluster.get_bytes(f"{DATASET}/result", site="north")
        state = cluster.run_json_command("stat", DATASET, site="north")["dataset_state"]
        write = try_command(cluster, "put", "-", f"{DATASET}/next", site="north", stdin=b"next")
        got = f"result={content!r}, dataset_state={state}, the next put has {format_result(write)}"
        is_promise_kept = content == NEW_CONTENT and write.returncode == 0
        require_promise(is_promise_kept, f"result={NEW_CONTENT!r}, and the dataset still accepts files", got)
