"""`paldera_discard_writer` directly after `paldera_write_at` ends the calling program with SIGSEGV.

Each child process has one thread, and creates, writes and discards up to 200 files.
`--control` sleeps for 20 ms between the write and the discard.
"""

import subprocess
import sys
import time

from client_scenarios import LibraryClient, open_cluster
from verdict import IS_CONTROL, require_promise

PROCESS_COUNT = 5
FILE_COUNT = 200


def discard_files(config_path):
    client = LibraryClient(config_path)
    frame = bytes(300_000)
    for index in range(FILE_COUNT):
        print(index, flush=True)
        writer = client.create_handle("create_file", f"/mx1/p1/scan1/frame{index}.h5")
        client.write_at(writer, 0, frame)
        if IS_CONTROL:
            time.sleep(0.02)
        client.library.paldera_discard_writer(writer)


def test_library_discard_after_write_crashes_program():
    with open_cluster("--sites=1") as (cluster, _):
        cluster.run_command("mkdir", "-p", "/mx1/p1/scan1")
        command = [sys.executable, __file__, cluster.get_client_config()]
        results = [subprocess.run(command, stdout=subprocess.PIPE, timeout=40) for _ in range(PROCESS_COUNT)]
        assert all(result.returncode <= 0 for result in results), "a child process raised an exception"
        crashes = [(result.returncode, len(result.stdout.split())) for result in results if result.returncode != 0]
        require_promise(
            not crashes,
            f"{PROCESS_COUNT} processes discard {FILE_COUNT} files each",
            f"{len(crashes)} were ended by a signal, with (status, number of the file)={crashes}",
        )


if __name__ == "__main__":
    discard_files(sys.argv[1])
