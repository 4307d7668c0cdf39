"""A write that continues a saved row of an open file fails with ESTALE after a role switch, instead of EROFS.

--control omits the switch.
"""

import errno
import os

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise


def get_error_number(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def check_write_after_role_switch(*cluster_options, waits_for_map):
    with open_cluster(*cluster_options) as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        (dataset / "closed").write_bytes(b"closed")
        descriptor = os.open(dataset / "frame", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first half")
        os.fsync(descriptor)
        if not IS_CONTROL:
            cluster.run_command("admin", "switch-roles", "north", "--yes")
        if waits_for_map and not IS_CONTROL:
            wait_until(
                lambda: get_error_number(os.open, dataset / "closed", os.O_WRONLY) == errno.EROFS,
                "the mount knows the new role",
            )
        write_error = get_error_number(os.write, descriptor, b"second half")
        errors = {write_error, get_error_number(os.close, descriptor)} - {0}
        expected = set() if IS_CONTROL else {errno.EROFS}
        require_promise(errors == expected, expected, errors)


def test_write_after_role_switch_gives_estale():
    check_write_after_role_switch(waits_for_map=True)


def test_write_before_map_refresh_gives_estale():
    # The mount refreshes its map every two failure timeouts.
    check_write_after_role_switch("--failure-timeout=5s", waits_for_map=False)
