"""A child with only an inherited mapping is killed. It sends no request of its own, so the file passes as complete.

With --control the child exits normally, and the file must be complete.
"""

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS, write_with_inherited_mapping
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

# Many times the mount's poll interval, for a loaded machine.
CHILD_LIFETIME_S = 5


def check_killed_child_marks_file(is_written, child_lifetime_s=0):
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        is_marked = write_with_inherited_mapping(
            mount.create_dataset() / "frame", not IS_CONTROL, is_written, child_lifetime_s
        )
        require_promise(is_marked != IS_CONTROL, f"incomplete={not IS_CONTROL}", is_marked)


@intermittent_known_issue
def test_child_killed_before_writing_its_mapping_is_not_noticed():
    check_killed_child_marks_file(is_written=False)


def test_lasting_child_killed_before_writing_its_mapping_is_not_noticed():
    check_killed_child_marks_file(is_written=False, child_lifetime_s=CHILD_LIFETIME_S)


def test_child_killed_after_writing_half_of_its_mapping_is_not_noticed():
    check_killed_child_marks_file(is_written=True)


def test_file_stays_open_for_child_with_inherited_mapping():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        is_marked = write_with_inherited_mapping(path, is_child_killed=False, is_written=True)
        outcome = (is_marked, cluster.get_bytes(mount.get_store_path(path)).rstrip(b"\0"))
        require_promise(outcome == (False, b"first half"), "a complete file with the child's bytes", outcome)
