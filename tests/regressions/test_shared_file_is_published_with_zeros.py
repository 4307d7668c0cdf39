"""Two hosts create one name and write one half each. The first close publishes its half, with zeros for the other.

The second create must fail. With --control it has another name, and must succeed.
"""

import errno
import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise


def get_creation_error(path, flags):
    try:
        os.close(os.open(path, os.O_CREAT | os.O_WRONLY | flags))
        return 0
    except OSError as error:
        return error.errno


def test_shared_file_is_published_with_zeros():
    with open_cluster("--sites=1") as cluster:
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            dataset = mount.create_dataset()
            other_dataset = other_mount.get_path(mount.get_store_path(dataset))
            for name, flags, expected_error in [("shared", 0, errno.EBUSY), ("exclusive", os.O_EXCL, errno.EEXIST)]:
                with open(dataset / name, "wb") as file:
                    error = get_creation_error(other_dataset / (f"other {name}" if IS_CONTROL else name), flags)
                    expected_error = 0 if IS_CONTROL else expected_error
                    require_promise(error == expected_error, f"errno={expected_error}", error)
                    file.write(b"first host")
                assert (other_dataset / name).read_bytes() == b"first host"
