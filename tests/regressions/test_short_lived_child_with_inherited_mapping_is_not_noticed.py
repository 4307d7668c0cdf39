"""A child that has inherited only a mapping is killed before the mount's next poll. The file passes as complete.

With --control the child lives for 3 s.
"""

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS, write_with_inherited_mapping
from verdict import IS_CONTROL, require_promise


def test_short_lived_child_with_inherited_mapping_is_not_noticed():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        is_marked = write_with_inherited_mapping(mount.create_dataset() / "frame", 3 if IS_CONTROL else 0, True)
        require_promise(is_marked, "the file is marked incomplete", is_marked)
