"""linkat() of /proc/self/fd/N links another file than that of the descriptor, and returns 0.

Another host replaces a staged name between a program's open() and its linkat(), which fails with ESTALE. The program
opens the name again and loses the race again. The mount takes this second call for the kernel's repetition of the
first. --control makes each attempt on a new thread, which has had no ESTALE.
"""

import concurrent.futures
import os

import pytest

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
ATTEMPT_COUNT = 100


def link_replaced_file(s3_client, dataset, index):
    """Return the bytes of the descriptor and of the new link, or None if linkat() fails."""
    directory = os.open(dataset, os.O_RDONLY)
    try:
        with open(dataset / "state", "rb") as file:
            expected = file.read()
            s3_client.put_object(Bucket="mx1", Key="p1/work/state", Body=b"version %d" % index)
            try:
                os.link(f"/proc/self/fd/{file.fileno()}", f"snapshot{index}", dst_dir_fd=directory)
            except OSError:
                return None
        return expected, (dataset / f"snapshot{index}").read_bytes()
    finally:
        os.close(directory)


def test_link_by_descriptor_links_replacement():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/state", b"initial version")
        arguments = (create_s3_client(cluster), mount.get_path(DATASET))
        outcomes = []
        for index in range(ATTEMPT_COUNT):
            if IS_CONTROL:
                with concurrent.futures.ThreadPoolExecutor(1) as executor:
                    outcomes.append(executor.submit(link_replaced_file, *arguments, index).result())
            else:
                outcomes.append(link_replaced_file(*arguments, index))
        mismatches = [outcome for outcome in outcomes if outcome and outcome[0] != outcome[1]]
        require_promise(
            not mismatches,
            "each linkat() fails, or links the file of its descriptor",
            f"{len(mismatches)} of {ATTEMPT_COUNT} calls linked another file: {mismatches[:2]}",
        )


def test_link_by_path_descriptor_never_links_replacement():
    """O_PATH sends no OPEN, and every attempt has the same target."""
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/state", b"initial version")
        s3_client, directory = create_s3_client(cluster), os.open(mount.get_path(DATASET), os.O_RDONLY)
        for index in range(ATTEMPT_COUNT):
            descriptor = os.open("state", os.O_PATH, dir_fd=directory)
            s3_client.put_object(Bucket="mx1", Key="p1/work/state", Body=b"version %d" % index)
            with pytest.raises(OSError, match="Stale file handle|No such file"):
                os.link(f"/proc/self/fd/{descriptor}", "snapshot", dst_dir_fd=directory)
            os.close(descriptor)
        os.close(directory)
