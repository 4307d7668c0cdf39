"""`follow` and `paldera_read_event` say that a dataset was removed although it exists again.

A retake: `rm -r` the dataset, `mkdir` it, start the follower, store the frames, `finish`.
`--control` omits the first series and its removal.
"""

import time

from client_scenarios import LibraryClient, LibraryError, open_cluster, read_tree
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan1"
PALDERA_TIMEOUT = 16


def read_events_until_error(client):
    follower = client.create_handle("follow_dataset", DATASET, 1)
    try:
        for _ in range(100):
            client.read_event(follower, 1000)
    except LibraryError as error:
        return error


def test_follow_reports_recreated_dataset_as_removed():
    with open_cluster() as (cluster, work_directory):
        if not IS_CONTROL:
            cluster.put_bytes(f"{DATASET}/bad.h5", b"first series")
            cluster.run_command("rm", "-r", DATASET)
        cluster.run_command("mkdir", "-p", DATASET)
        assert cluster.run_json_command("stat", DATASET)["dataset_state"] == "open"
        follower = cluster.start_command("follow", DATASET, "--output-directory", work_directory)
        library_error = read_events_until_error(LibraryClient(cluster.get_client_config()))
        time.sleep(2)
        cluster.put_bytes(f"{DATASET}/good.h5", b"retake")
        cluster.run_command("finish", DATASET)
        follower.communicate(timeout=60)
        tree = read_tree(work_directory)
        require_promise(
            follower.returncode == 0 and tree == {"good.h5": b"retake"} and library_error.status == PALDERA_TIMEOUT,
            "`follow` waits, fetches good.h5 and exits with 0, and paldera_read_event times out",
            f"exit status {follower.returncode} with files={sorted(tree)}, and paldera_read_event {library_error}",
        )
