"""A dataset that is finished between the upgrades of the two sites is sealed at the primary only.

After a planned switch the new primary therefore renames in it without ending the seal, and the new replica answers
"does not exist" (exit status 3) for the acknowledged name while the WAN is cut. Step 9 of the upgrade (repeat `finish`)
is followed, and has no effect. With --control the dataset is finished after both upgrades.
"""

from operator_scenarios import (
    OLD_PROGRAM,
    describe_result,
    list_server_names,
    open_cluster,
    require_success,
    run_client,
    upgrade_servers,
)
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = (
    "--servers",
    6,
    "--code",
    "2+3",
    "--disks-per-server",
    1,
    "--shards",
    2,
    "--flash-size",
    "128MiB",
    "--disk-size",
    "512MiB",
)
DATASET = "/mx/p1/scan"


def test_seal_from_mixed_upgrade_hides_file_after_switch():
    with open_cluster(*SITE_OPTIONS, program=OLD_PROGRAM) as cluster:
        require_success(run_client(cluster, "put", "-", f"{DATASET}/frame.tmp", stdin=b"frame", program=OLD_PROGRAM))
        require_success(upgrade_servers(cluster, list_server_names(cluster)))
        if not IS_CONTROL:
            require_success(run_client(cluster, "finish", DATASET))
        require_success(run_client(cluster, "wait", "/", "--remote-safe", "--timeout", 60))
        require_success(upgrade_servers(cluster, list_server_names(cluster, "north"), "north"))
        require_success(run_client(cluster, "finish", DATASET))

        require_success(run_client(cluster, "wait", "/", "--remote-safe", "--timeout", 60))
        require_success(run_client(cluster, "admin", "switch-roles", "north", "--yes", "--timeout", 60))
        require_success(run_client(cluster, "get", f"{DATASET}/frame.tmp", "-"))
        cluster.cut_wan()
        rename = run_client(cluster, "mv", f"{DATASET}/frame.tmp", f"{DATASET}/frame", site="north")
        print("mv at the new primary:", describe_result(rename))
        read = run_client(cluster, "get", f"{DATASET}/frame", "-")
        print("get at the new replica:", describe_result(read))
        require_promise(
            not (rename.returncode == 0 and read.returncode == 3),
            "the rename is refused, or the replica answers with exit status 4",
            f"exit status of mv={rename.returncode}, get={read.returncode}",
        )
