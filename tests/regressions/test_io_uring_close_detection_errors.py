"""The mount misjudges the end of a file that is, or seems to be, in the table of an io_uring.

Each test describes its --control.
"""

import os
import signal
import subprocess

from io_uring_scenarios import open_scenario, wait_for_files
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 40


def test_signal_after_direct_close_withholds_complete_file():
    """The writer is killed after its close, before the mount reads the RELEASE. With --control it exits normally."""
    steps = ["open_direct", "write", "pause", "close_direct", *([] if IS_CONTROL else ["kill"])]
    with open_scenario() as (cluster, mount, dataset, program):
        command = [program, dataset / "frame", "", *steps]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as writer:
            assert writer.stdout.readline() == b"\n"
            mount.process.send_signal(signal.SIGSTOP)
            try:
                os.waitid(os.P_PID, mount.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                writer.stdin.write(b"\n")
                assert writer.wait(timeout=60) == (0 if IS_CONTROL else -signal.SIGKILL)
            finally:
                mount.process.send_signal(signal.SIGCONT)
        (entry,) = wait_for_files(cluster, mount.get_store_path(dataset), 1)
        require_promise("/.recovered/" not in entry["path"], "the closed file has its name", entry)


def test_second_open_hides_killed_io_uring_writer():
    """`touch` opens and closes the file before its writer is killed. With --control nothing else opens it."""
    with open_scenario() as (cluster, mount, dataset, program):
        command = [program, dataset / "frame", "", "open", "register", "close", *["write", "pause"] * 3]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as writer:
            assert writer.stdout.readline() == b"\n"
            if not IS_CONTROL:
                subprocess.run(["touch", dataset / "frame"], check=True)
            cluster.run_command("ls", "/")  # The mount handles the RELEASE meanwhile.
            writer.stdin.write(b"\n")
            assert writer.stdout.readline() == b"\n"
            writer.kill()
        (entry,) = wait_for_files(cluster, mount.get_store_path(dataset), 1)
        require_promise(entry.get("incomplete", False), "8 of 12 bytes are marked incomplete", entry)


def check_copy_from_registered_source(is_source_on_mount):
    """A copier has registered its source, and writes with a descriptor. With --control the base names differ."""
    with open_scenario() as (cluster, mount, dataset, program), open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
        steps, absent_count = ["open_other", "register", "open", "write_descriptor", "close", "pause"], 0
        source_directory = (dataset if is_source_on_mount else program.parent) / "source frames"
        source_directory.mkdir()
        for index in range(FILE_COUNT):
            target = dataset / f"frame{index}"
            source = source_directory / (f"source{index}" if IS_CONTROL else target.name)
            other_path = other_mount.get_path(mount.get_store_path(target))
            source.write_bytes(b"half")
            command = [program, target, source, *steps]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
                assert writer.stdout.readline() == b"\n"
                absent_count += not other_path.exists()
        require_promise(absent_count == 0, "a closed file exists on another host", f"{absent_count=} of {FILE_COUNT}")


def test_registered_local_source_does_not_delay_publication():
    check_copy_from_registered_source(is_source_on_mount=False)


def test_registered_source_on_mount_delays_publication():
    check_copy_from_registered_source(is_source_on_mount=True)
