"""Effects of `admin record-lost` on later commands of an operator."""

import contextlib
import os

from cell_damage import overwrite_data_cells
from local_cluster import wait_until
from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    format_result,
    open_cluster,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

REPLICATED_PATH = "/b/p/scan1/frame"
UNREPLICATED_PATH = "/b/p/scan2/frame"


@intermittent_known_issue
def test_north_calls_restored_file_lost_after_cancelled_switch():
    """The switch must precede the primary's restore, which runs every 10 s. With --control no switch is attempted."""
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        contents = [os.urandom(400_000), os.urandom(400_000)]
        cluster.put_bytes(REPLICATED_PATH, contents[0])
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        cluster.put_bytes(UNREPLICATED_PATH, contents[1])
        overwrite_data_cells(cluster, contents)
        cluster.run_command("admin", "record-lost", REPLICATED_PATH, "--yes")
        cluster.heal_wan()
        if not IS_CONTROL:
            cluster.run_command("admin", "switch-roles", "north", "--yes", "--timeout", 4, expected_status=1)
            cluster.run_command("admin", "cancel-switch")
        wait_until(lambda: cluster.run_json_command("stat", REPLICATED_PATH)["remote_safe"], "the file is restored", 40)
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: cluster.run_json_command("stat", REPLICATED_PATH, site="north")["remote_safe"],
                "North calls the file remote-safe",
                10,
            )
        result = try_command(cluster, "wait", REPLICATED_PATH, "--remote-safe", "--timeout", 1, site="north")
        require_promise(result.returncode == 0, "the file is remote-safe at North too", format_result(result))


def test_recorded_loss_blocks_rolling_restart():
    """The lost file's segment stays degraded. With --control the file is also deleted and purged."""
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        wait_for_contact(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(UNREPLICATED_PATH, content)
        overwrite_data_cells(cluster, [content])
        cluster.run_command("admin", "record-lost", UNREPLICATED_PATH, "--yes")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["degraded_segment_count"] > 0, "the segment is degraded")
        if IS_CONTROL:
            cluster.run_command("rm", UNREPLICATED_PATH)
            cluster.run_command("admin", "purge", UNREPLICATED_PATH, "--yes")
        with contextlib.suppress(TimeoutError):
            cluster.wait_for_status(
                lambda status: status["degraded_segment_count"] == 0, "no segment is degraded", timeout_s=25
            )
        result = try_command(cluster, "admin", "restart", "primary-00")
        require_promise(result.returncode == 0, "the rolling restart succeeds", format_result(result))
