"""An unreadable file stops a rejoin after it has merged an aborted dataset, and the promoted site is then lost. The
fenced site calls that dataset open or removed, and `get -r` does not name it as aborted. With --control no rejoin runs.
"""

import os

from local_cluster import kill_servers
from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/aborted"


def test_fenced_site_forgets_state_of_merged_dataset():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, scratch_directory):
        for name in ("frame", "dark"):
            cluster.put_bytes(f"{DATASET}/{name}", name.encode())
        cluster.run_command("finish", DATASET, "--aborted")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        cluster.run_command("rm", f"{DATASET}/dark")
        content = os.urandom(400_000)
        cluster.put_bytes("/b/p/unreadable/frame", content)
        lose_primary(cluster)
        damage_file(cluster, content)
        restart_lost_primary(cluster)
        if not IS_CONTROL:
            assert (
                DATASET.encode()
                in cluster.run_command("admin", "rejoin", "--not-restored", "--yes", expected_status=1).stdout
            )
        kill_servers(cluster.get_servers("north"))
        state = cluster.run_json_command("stat", DATASET).get("dataset_state")
        summary = cluster.run_json_command("get", "-r", "--replicated-prefix", DATASET, scratch_directory / "copy")
        manifest = cluster.run_command("manifest", "export", "--replicated-prefix", DATASET).stdout.decode()
        require_promise(
            state == "aborted" and summary["aborted_dataset_count"] == 1 and "dataset aborted" in manifest,
            "stat, get -r and the manifest name the dataset as aborted",
            f"{state=}, {summary=}, {manifest=}",
        )
