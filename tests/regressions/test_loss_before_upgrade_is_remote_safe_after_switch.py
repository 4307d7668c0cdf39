"""A loss that was recorded before format 6 is not among the dataset's missing files. After the upgrade and a switch,
the new primary calls the file remote-safe although its replica cannot return it.

With --control the loss is recorded after the upgrade.
"""

import local_cluster
from operator_scenarios import NEW_PROGRAM, OLD_PROGRAM
from test_lost_file_is_remote_safe_after_switch import (
    CONTENT,
    DEVICES,
    PATH,
    SITES,
    check_remote_safety,
    record_temporary_loss,
    switch_roles,
)
from two_site_scenarios import open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL


def test_loss_before_upgrade_is_remote_safe_after_switch():
    local_cluster.PALDERA = NEW_PROGRAM if IS_CONTROL else OLD_PROGRAM
    with open_cluster(base_options=SITES + DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/first/frame", b"first")
        cluster.put_bytes(PATH, CONTENT)
        wait_until_remote_safe(cluster, path=PATH)
        record_temporary_loss(cluster)
        cluster.stop_cluster()
        local_cluster.PALDERA = NEW_PROGRAM
        cluster.start_cluster()
        for site in ("primary", "north"):
            cluster.wait_for_status(lambda status: status["format_version"] > 1, f"site {site} is upgraded", site)
        switch_roles(cluster, "primary", "north")
        check_remote_safety(cluster, "north", "primary")
