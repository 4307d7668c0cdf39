"""A file that is open on a mount during `admin rejoin` returns the bytes of another file afterwards, without an error.

With --control the files are opened after the rejoin.
"""

import os
import time

from local_mount import open_mount
from two_site_scenarios import open_cluster, wait_for_role, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 6
FILE_SIZE = 8_000_000
BLOCK_SIZE = 65536
PROBE_COUNT = 7
PROBE_INTERVAL_S = 10


def test_open_file_reads_other_file_after_rejoin():
    with open_cluster() as (cluster, _), open_mount(cluster) as mount:
        cluster.put_bytes("/b/p/scan/notes.tmp", b"notes")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.run_command("mv", "/b/p/scan/notes.tmp", "/b/p/scan/notes")
        files = {f"/b/p/scan/frame{index}": os.urandom(FILE_SIZE) for index in range(FILE_COUNT)}
        for path, content in files.items():
            cluster.put_bytes(path, content)

        def open_files():
            return {path: os.open(mount.get_path(path), os.O_RDONLY) for path in files}

        descriptors = {} if IS_CONTROL else open_files()
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        cluster.heal_wan()
        wait_for_role(cluster, "primary", "fenced")
        cluster.run_command("admin", "rejoin", "--yes", "--timeout", 120)
        wait_until_remote_safe(cluster, "north")
        if IS_CONTROL:
            time.sleep(3)
            descriptors = open_files()

        wrong_reads = []
        right_count = error_count = 0
        for probe_index in range(PROBE_COUNT):
            time.sleep(PROBE_INTERVAL_S)
            # Each probe reads a block that is not cached yet.
            offset = (PROBE_COUNT - 1 - probe_index) * (1 << 20)
            for path, descriptor in descriptors.items():
                try:
                    block = os.pread(descriptor, BLOCK_SIZE, offset)
                except OSError:
                    error_count += 1
                    continue
                sources = [name for name, content in files.items() if content[offset : offset + BLOCK_SIZE] == block]
                if sources == [path]:
                    right_count += 1
                else:
                    wrong_reads.append(f"{path} returned the bytes of {sources}")
            if wrong_reads:
                break
        for descriptor in descriptors.values():
            os.close(descriptor)
        got = f"{right_count} right reads, {error_count} errors, {len(wrong_reads)} wrong: {wrong_reads[:3]}"
        require_promise(not wrong_reads, "every read returns the file's own bytes or an error", got)
