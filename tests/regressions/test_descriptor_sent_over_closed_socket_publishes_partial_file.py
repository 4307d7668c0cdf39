"""A writer sends its descriptor to an older process, closes the socket, and then closes the file.

Nothing leads the mount to the receiver any more, and it publishes the first half as complete. With --control the socket
is closed after the file.
"""

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS, write_with_sent_descriptor
from verdict import IS_CONTROL, require_promise


def test_descriptor_sent_over_closed_socket_publishes_partial_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        write_with_sent_descriptor(path, ["receive", *([] if IS_CONTROL else ["close socket"]), "close file"])
        content = cluster.get_bytes(mount.get_store_path(path))
        require_promise(content == b"first half, second half", "the file has both halves", content)
