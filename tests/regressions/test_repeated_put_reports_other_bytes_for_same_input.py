"""Repeating a `put` fails with "other bytes" if the number of bytes that the source delivers is not its st_size.

The sources are standard input that is a regular file after its header was read, and a file of /proc.
`--control` uses standard input at offset 0 and a regular file.
"""

import subprocess

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise


def test_repeated_put_reports_other_bytes_for_same_input():
    with open_cluster("--sites=1") as (cluster, work_directory):
        source = work_directory / "frames.raw"
        source.write_bytes(b"header\nframes\n")
        statuses = []
        for _ in range(2):
            with open(source, "rb", buffering=0) as standard_input:
                standard_input.seek(0 if IS_CONTROL else 7)
                command = ["put", "-", "/mx1/p1/scan1/frames.raw"]
                statuses.append(
                    cluster.start_command(*command, stdin=standard_input, stdout=subprocess.DEVNULL).wait(60)
                )
        for _ in range(2):
            command = ["put", source if IS_CONTROL else "/proc/version", "/mx1/p1/scan1/kernel.txt"]
            statuses.append(cluster.run_command(*command, expected_status=None).returncode)
        require_promise(statuses == [0] * 4, "exit statuses [0, 0, 0, 0]", str(statuses))
