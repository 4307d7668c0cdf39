"""A child with only an inherited mapping is killed. It sends no request, so the file passes as complete.

With --control the child exits normally, and the file must be complete.
"""

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS, write_with_inherited_mapping
from verdict import IS_CONTROL, known_issue, require_promise


def check_killed_child_marks_file(is_written):
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        is_marked = write_with_inherited_mapping(mount.create_dataset() / "frame", not IS_CONTROL, is_written)
        require_promise(is_marked != IS_CONTROL, f"incomplete={not IS_CONTROL}", is_marked)


@known_issue
def test_child_killed_before_writing_its_mapping_is_not_noticed():
    check_killed_child_marks_file(is_written=False)


@known_issue
def test_child_killed_after_writing_half_of_its_mapping_is_not_noticed():
    check_killed_child_marks_file(is_written=True)


def test_file_stays_open_for_child_with_inherited_mapping():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        is_marked = write_with_inherited_mapping(path, is_child_killed=False, is_written=True)
        outcome = (is_marked, cluster.get_bytes(mount.get_store_path(path)).rstrip(b"\0"))
        require_promise(outcome == (False, b"first half"), "a complete file with the child's bytes", outcome)
