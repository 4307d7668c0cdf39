"""A dataset that is finished between the upgrades of the two sites is sealed at the primary only.

After a planned switch the new primary therefore renames in it without ending the seal, and the new replica answers
"does not exist" (exit status 3) for the acknowledged name while the WAN is cut. A repeated `finish` has no
effect. The fixture has the file frame.tmp in DATASET. With --control the dataset is finished after both upgrades.
"""

from operator_scenarios import describe_result, require_success, run_client
from stored_clusters import open_stored_cluster, start_without_servers, wait_for_newest_format
from verdict import IS_CONTROL, require_promise

DATASET = "/mx/p1/open"


def test_seal_from_mixed_upgrade_hides_file_after_switch():
    with open_stored_cluster("format-1-names") as cluster:
        start_without_servers(cluster, {"north-05"})
        wait_for_newest_format(cluster, ["primary"])
        if not IS_CONTROL:
            require_success(run_client(cluster, "finish", DATASET))
        require_success(run_client(cluster, "wait", "/", "--remote-safe", "--timeout", 60))
        assert cluster.get_status("north")["format_version"] == 1
        cluster.start_cluster()
        wait_for_newest_format(cluster)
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
