"""A child that has inherited only a mapping writes half of the file and is killed. The file passes as complete.

With --control the child exits normally.
"""

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS, write_with_inherited_mapping
from verdict import IS_CONTROL, require_promise

# Many times the mount's poll interval, for a loaded machine.
CHILD_LIFETIME_S = 3


def test_killed_child_with_inherited_mapping_is_not_noticed():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        for name, is_killed in {"exited": False, "killed": not IS_CONTROL}.items():
            is_marked = write_with_inherited_mapping(dataset / name, CHILD_LIFETIME_S, is_killed)
            require_promise(is_marked == is_killed, f"{name} has incomplete={is_killed}", is_marked)
