"""A promoted site that re-creates a removed proposal calls the lost primary's later files in it "not found".

`declare-primary-lost` re-creates it for the entry of a diverged dataset, and `restore` for a deleted file. With
--control the primary does not remove the proposal.
"""

from test_removal_at_rolled_back_primary_hides_dataset_at_north import DATASET, PROPOSAL, remove_after_rollback
from two_site_scenarios import format_result, lose_primary, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

UNREPLICATED_PATH = f"{PROPOSAL}/retake/frame"


def lose_primary_after_write(cluster):
    cluster.cut_wan()
    cluster.put_bytes(UNREPLICATED_PATH, b"acknowledged")
    lose_primary(cluster)


def require_unknown_outcome(cluster):
    read = try_command(cluster, "get", UNREPLICATED_PATH, "-", site="north")
    require_promise(read.returncode == 4, "exit status 4, because the file may have existed", format_result(read))


def test_promotion_recreates_proposal_and_denies_lost_file():
    with open_cluster() as (cluster, scratch_directory):
        remove_after_rollback(cluster, scratch_directory, PROPOSAL)
        lose_primary_after_write(cluster)
        require_unknown_outcome(cluster)


def test_restore_recreates_proposal_and_denies_lost_file():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(f"{DATASET}/first", b"first")
        cluster.run_command("rm", "-r", DATASET if IS_CONTROL else PROPOSAL)
        wait_until_remote_safe(cluster)
        lose_primary_after_write(cluster)
        cluster.run_command("get", UNREPLICATED_PATH, "-", site="north", expected_status=4)
        cluster.run_command("restore", f"{DATASET}/first", site="north")
        require_unknown_outcome(cluster)


def test_restore_recreates_dataset_and_denies_lost_retake():
    retake_path = f"{DATASET}/retake"
    with open_cluster() as (cluster, output_directory):
        cluster.put_bytes(f"{DATASET}/first", b"first")
        cluster.run_command("rm", "-r", f"{DATASET}/first" if IS_CONTROL else DATASET)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(retake_path, b"acknowledged")
        lose_primary(cluster)
        cluster.run_command("get", retake_path, "-", site="north", expected_status=4)
        cluster.run_command("restore", f"{DATASET}/first", site="north")
        commands = [("get", retake_path, "-"), ("get", "-r", DATASET, output_directory), ("put", "-", retake_path)]
        statuses = [try_command(cluster, *command, site="north", stdin=b"other").returncode for command in commands]
        require_promise(statuses == [4, 4, 1], "get, get -r and put exit with [4, 4, 1]", statuses)
