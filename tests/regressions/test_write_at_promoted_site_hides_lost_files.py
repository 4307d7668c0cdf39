"""A writer that continues at the promoted site makes the acknowledged files of its dataset "not found".

North never got the dataset, so the write creates it as a new, complete one. With --control the writer uses another one.
"""

from two_site_scenarios import open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan2"


def test_write_at_promoted_site_hides_lost_files():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/scan1/frame1", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(f"{DATASET}/frame1", b"frame 1")
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        assert try_command(cluster, "stat", f"{DATASET}/frame1", site="north").returncode == 4
        cluster.put_bytes(f"{'/b/p/scan3' if IS_CONTROL else DATASET}/frame2", b"frame 2", site="north")
        commands = (("stat", f"{DATASET}/frame1"), ("verify", DATASET))
        exit_statuses = {command[0]: try_command(cluster, *command, site="north").returncode for command in commands}
        require_promise(set(exit_statuses.values()) == {4}, "exit status 4, as before the write", str(exit_statuses))
