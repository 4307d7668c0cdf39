"""mkdir() by absolute path fails with ESTALE for 1 s after another client has replaced the parent.

The kernel does not repeat the call after ESTALE from the lookup of the new name. --control waits for the name cache.
"""

import errno
import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

NAME_CACHE_EXPIRY_S = 1.2
STAGING_DATASET = "/mx1/p1/work"


def make_symlink(path):
    path.symlink_to("target")


def make_empty_file(path):
    os.mknod(path)
    path.write_bytes(b"")


def make_hard_link(path):
    source = path.parent.with_name("source")
    source.write_bytes(b"")
    os.link(source, path)


def list_error_numbers(creation_functions, is_name_taken):
    """Call each function in both kinds of dataset, just after another mount has replaced the directory of its path."""
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", STAGING_DATASET)
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            error_numbers = []
            for dataset in (mount.create_dataset(), mount.get_path(STAGING_DATASET)):
                for create_entry in creation_functions:
                    if create_entry is make_hard_link and mount.get_store_path(dataset) != STAGING_DATASET:
                        continue
                    directory = dataset / create_entry.__name__
                    directory.mkdir()
                    other_directory = other_mount.get_path(mount.get_store_path(directory))
                    other_directory.rmdir()
                    other_directory.mkdir()
                    if is_name_taken:
                        create_entry(other_directory / "child")
                    time.sleep(NAME_CACHE_EXPIRY_S if IS_CONTROL else 0)
                    try:
                        create_entry(directory / "child")
                    except OSError as error:
                        error_numbers.append(error.errno)
                    else:
                        assert os.path.lexists(other_directory / "child")
            return error_numbers


def test_mkdir_below_replaced_directory_gives_estale():
    error_numbers = list_error_numbers([os.mkdir, make_symlink, make_empty_file, make_hard_link], is_name_taken=False)
    require_promise(error_numbers == [], "every call succeeds", error_numbers)


@intermittent_known_issue
def test_mkdir_of_taken_name_gives_estale():
    error_numbers = list_error_numbers([os.mkdir], is_name_taken=True)
    require_promise(error_numbers == [errno.EEXIST] * 2, "every call fails with EEXIST", error_numbers)
