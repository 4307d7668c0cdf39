"""A child with only an inherited mapping is killed before its first write and before the mount's next poll.

The file passes as complete. With --control the child lives for 3 s.
"""

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS, write_with_inherited_mapping
from verdict import IS_CONTROL, intermittent_known_issue, require_promise


@intermittent_known_issue
def test_child_killed_before_writing_its_mapping_is_not_noticed():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        is_marked = write_with_inherited_mapping(path, 3 if IS_CONTROL else 0, True, is_written=False)
        require_promise(is_marked, "the file is marked incomplete", is_marked)
