"""At a promoted site, `rm` and `mv` call an acknowledged file absent, and DeleteObject succeeds without an effect.

`stat` of the same name exits with 4, and `rejoin` brings the "deleted" object back. The file lies in a dataset that
North does not have. With --control North has the dataset, and refuses all three.
"""

from history_scenarios import create_s3_client
from two_site_scenarios import open_cluster, try_command, wait_for_role, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/old/frame" if IS_CONTROL else "/b/p/new/frame"


def test_promoted_site_confirms_deletion_of_unknown_file():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/old/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(PATH, b"frame")
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        commands = (("stat", PATH), ("rm", PATH), ("mv", PATH, f"{PATH}2"))
        exit_statuses = {command[0]: try_command(cluster, *command, site="north").returncode for command in commands}
        s3_status = create_s3_client(cluster, "north").send_request("DELETE", PATH).status
        cluster.heal_wan()
        wait_for_role(cluster, "primary", "fenced")
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        assert cluster.get_bytes(PATH, site="north") == b"frame"
        require_promise(
            3 not in exit_statuses.values() and s3_status >= 400,
            "no exit status 3, and an error for the DeleteObject of a file that still exists",
            f"exit_statuses={exit_statuses} s3_status={s3_status}",
        )
