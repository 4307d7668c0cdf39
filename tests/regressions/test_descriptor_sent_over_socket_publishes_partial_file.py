"""A writer sends its descriptor to an older process and closes its own. The mount publishes the first half as complete.

The receiver's write of the second half then fails. With --control the sender closes after the receiver.
"""

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS, write_with_sent_descriptor
from verdict import IS_CONTROL, require_promise

STEPS = {"queued": ["close file", "receive"], "received": ["receive", "close file"]}


def test_descriptor_sent_over_socket_publishes_partial_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        for name, steps in STEPS.items():
            write_with_sent_descriptor(dataset / name, ["receive"] if IS_CONTROL else steps)
            content = cluster.get_bytes(mount.get_store_path(dataset / name))
            require_promise(content == b"first half, second half", f"the file {name} has both halves", content)
