"""`follow --output-directory` into an existing dataset on a mount adds an event to its proposal for each batch.

The follower stored its progress in an extended attribute of the output directory. With --control it creates that
directory.
"""

from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

SOURCE_DATASET, TARGET_PROPOSAL = "/b/p/scan", "/b/q"
TARGET_DATASET = f"{TARGET_PROPOSAL}/copy"
FILE_COUNT = 20


def append_proposal_event(cluster, file_name):
    """Return the event's sequence number."""
    cluster.put_bytes(f"{TARGET_PROPOSAL}/{file_name}", b"marker")
    return int(cluster.run_json_command("stat", f"{TARGET_PROPOSAL}/{file_name}")["sequence"])


def test_mirror_on_mount_adds_event_for_each_batch():
    with open_cluster("--sites", 1) as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("mkdir", "-p", SOURCE_DATASET, TARGET_PROPOSAL if IS_CONTROL else TARGET_DATASET)
        first_sequence = append_proposal_event(cluster, "first")
        arguments = ["follow", SOURCE_DATASET, "--output-directory", mount.get_path(TARGET_DATASET)]
        with cluster.start_command(*arguments) as follower:
            try:
                for index in range(FILE_COUNT):
                    path = f"{SOURCE_DATASET}/frame{index:02}"
                    cluster.put_bytes(path, b"frame")
                    # The follower prints an event after its batch, so each file is a batch of its own.
                    assert any(path.encode() in line for line in follower.stdout)
            finally:
                follower.kill()
        event_count = append_proposal_event(cluster, "last") - first_sequence - 1
        require_promise(event_count < FILE_COUNT // 2, f"fewer than {FILE_COUNT // 2} events", f"{event_count=}")
