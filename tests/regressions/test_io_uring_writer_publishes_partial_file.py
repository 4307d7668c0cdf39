"""The mount does not see a file in the table of an io_uring, so it publishes a partial file as complete.

With --control the first writer closes its descriptor after its last write, and the second has an ordinary descriptor.
"""

import subprocess

from io_uring_scenarios import open_scenario, wait_for_files
from verdict import IS_CONTROL, require_promise


def check_writer(steps, expected_exit_status):
    with open_scenario() as (cluster, mount, dataset, program):
        writer = subprocess.run([program, dataset / "first frames", "", *steps], timeout=60)
        entries = wait_for_files(cluster, mount.get_store_path(dataset), 1)
        files = [(entry["size"], entry.get("incomplete", False)) for entry in entries]
        expected = [(8, False)] if expected_exit_status == 0 else [(4, True)]
        require_promise(files == expected, expected, files)
        assert writer.returncode == expected_exit_status


def test_close_after_io_uring_registration_publishes_partial_file():
    last_steps = ["write", "close"] if IS_CONTROL else ["close", "write"]
    check_writer(["open", "register", "write", *last_steps], expected_exit_status=0)


def test_killed_io_uring_writer_is_published_as_complete():
    first_steps = ["open", "register"] if IS_CONTROL else ["open_direct"]
    check_writer([*first_steps, "write", "kill", "write"], expected_exit_status=-9)


def test_io_uring_writer_that_exits_normally_is_complete():
    check_writer(["open_direct", "write", "write"], expected_exit_status=0)


def test_registered_ring_publishes_partial_file():
    """The ring has no descriptor at the file's close. With --control it keeps its descriptor."""
    first_steps = ["register_ring"] if IS_CONTROL else ["register_ring", "close_ring"]
    check_writer(["open", "register", *first_steps, "write", "close", "write"], expected_exit_status=0)


def test_pending_ring_writes_publish_partial_file():
    """The descriptor is closed while writes are in flight. With --control a registration keeps the file open."""
    with open_scenario() as (cluster, mount, dataset, program):
        steps = ["open", *(["register"] if IS_CONTROL else []), "close_during_writes"]
        writer = subprocess.run([program, dataset / "frames", "", *steps], timeout=60)
        (entry,) = wait_for_files(cluster, mount.get_store_path(dataset), 1)
        outcome = (writer.returncode, entry["size"], entry.get("incomplete", False))
        require_promise(outcome == (0, 8 << 20, False), "a complete file of 8 MiB", outcome)
