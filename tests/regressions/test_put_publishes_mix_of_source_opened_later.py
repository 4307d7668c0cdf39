"""`put` exits with 0 and publishes a mix of two contents if a writer opens its source on tmpfs after put has begun.

put checks for writers only at its start, and afterwards relies on the modification time. On tmpfs, such as /dev/shm, a
write to a mapped page that was read first leaves that time unchanged. --control opens the source before put starts.
"""

import contextlib
import mmap
import signal
import subprocess
import time
from pathlib import Path

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/scan/frames"
FILE_BYTES = 100 << 20
PAUSE_OFFSET = 10 << 20


def pause_during_read(process):
    deadline = time.monotonic() + 60
    while int(Path(f"/proc/{process.pid}/io").read_text().split()[1]) < PAUSE_OFFSET:
        assert time.monotonic() < deadline, f"put has not read PAUSE_OFFSET={PAUSE_OFFSET} bytes"
    process.send_signal(signal.SIGSTOP)


def test_put_publishes_mix_of_source_opened_later():
    with open_cluster("--sites=1") as (cluster, work_directory), contextlib.ExitStack() as cleanups:
        subprocess.run(["mount", "-t", "tmpfs", "none", work_directory], check=True, timeout=60)
        cleanups.callback(subprocess.run, ["umount", work_directory], check=True, timeout=60)
        source = work_directory / "frames"
        source.write_bytes(b"a" * FILE_BYTES)
        if IS_CONTROL:
            cleanups.enter_context(open(source, "r+b"))
        put = cluster.start_command("put", source, PATH)
        pause_during_read(put)
        with open(source, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = mapping[:].upper()
        put.send_signal(signal.SIGCONT)
        put.communicate(timeout=120)
        content = cluster.run_command("get", PATH, "-", expected_status=None).stdout
        old_byte_count, new_byte_count = content.count(b"a"), content.count(b"A")
        require_promise(
            old_byte_count == 0 or new_byte_count == 0,
            "no file, or one content",
            f"exit status {put.returncode}, old_byte_count={old_byte_count}, new_byte_count={new_byte_count}",
        )
