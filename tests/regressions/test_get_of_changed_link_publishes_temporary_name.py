"""`get -r` onto a mount that has another link of the same name fails, and publishes a temporary link there.

With --control both links have the same target.
"""

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise


def test_get_of_changed_link_publishes_temporary_name():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        source, target = mount.create_dataset(), mount.create_dataset()
        (source / "latest").symlink_to("second")
        (target / "latest").symlink_to("second" if IS_CONTROL else "first")
        cluster.run_command("get", "-r", mount.get_store_path(source), target, expected_status=0 if IS_CONTROL else 1)
        cluster.run_command("finish", mount.get_store_path(target))
        types = [event["type"] for event in cluster.run_json_lines_command("follow", mount.get_store_path(target))]
        require_promise(types.count("symlink") == 1, "one link event", types)
