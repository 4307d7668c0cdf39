"""A file that stays open across `admin rejoin` returns the bytes of another file, without an error.

No disk fails and nothing is rolled back: a WAN cut, `declare-primary-lost`, and the runbook "Returning primary".
The file is read through the mount and through the C library. With --control the dataset has no rename during the WAN
cut, so the rejoin gives each file the sequence number that it had before.
"""

import ctypes
import os
import time

from core_scenarios import open_cluster
from local_cluster import PALDERA
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

FILE_SIZE = 24 << 20
READ_SIZE = 4096
DATASET = "/tomo/p1/scan"


class LibraryReader:
    def __init__(self, config_path, path):
        self.library = ctypes.CDLL(str(PALDERA.parent.parent / "lib/libpaldera.so"))
        self.client, self.reader = ctypes.c_void_p(), ctypes.c_void_p()
        if self.library.paldera_connect(bytes(config_path), ctypes.byref(self.client)) != 0:
            raise RuntimeError("paldera_connect failed")
        if self.library.paldera_open_file(self.client, path.encode(), ctypes.byref(self.reader)) != 0:
            raise RuntimeError(f"paldera_open_file failed for path={path}")

    def read_range(self, offset):
        buffer, size = ctypes.create_string_buffer(READ_SIZE), ctypes.c_size_t()
        arguments = (ctypes.c_uint64(offset), buffer, ctypes.c_size_t(READ_SIZE), ctypes.byref(size))
        if (status := self.library.paldera_read_at(self.reader, *arguments)) != 0:
            raise OSError(f"paldera_read_at returned status={status}")
        return buffer.raw[: size.value]


def classify_read(read_range, offset, contents):
    """Return the name of the file whose bytes the read returned, or "error"."""
    try:
        data = read_range(offset)
    except OSError:
        return "error"
    return next((name for name, content in contents.items() if content[offset:][:READ_SIZE] == data), "unknown bytes")


def test_open_reader_returns_another_files_bytes():
    options = ("--servers", 7, "--code", "4+3", "--flash-size", "64MiB", "--disk-size", "256MiB", "--shards", 2)
    with open_cluster(*options) as cluster, open_mount(cluster) as mount:
        cluster.put_bytes(f"{DATASET}/notes.tmp", b"notes")
        cluster.run_command("wait", "/", "--remote-safe", "--timeout", 60)
        cluster.cut_wan()
        if not IS_CONTROL:
            cluster.run_command("mv", f"{DATASET}/notes.tmp", f"{DATASET}/notes.txt")
        contents = {name: os.urandom(FILE_SIZE) for name in ("frame1", "frame2")}
        for name, content in contents.items():
            cluster.put_bytes(f"{DATASET}/{name}", content)

        with open(mount.get_path(f"{DATASET}/frame1"), "rb", buffering=0) as file:
            readers = {
                "mount": lambda offset: os.pread(file.fileno(), READ_SIZE, offset),
                "C library": LibraryReader(cluster.get_client_config(), f"{DATASET}/frame1").read_range,
            }
            for name, read_range in readers.items():
                if classify_read(read_range, 0, contents) != "frame1":
                    raise RuntimeError(f"the first read through the {name} failed")

            cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
            cluster.heal_wan()
            cluster.wait_for_status(lambda status: status["role"] == "fenced", "the old primary is fenced")
            print(cluster.run_command("admin", "rejoin", "--not-restored", "--yes").stdout.decode())
            cluster.run_command("wait", "/", "--remote-safe", "--timeout", 60, site="north")

            # The readers fetch the layout again once the chunks of the discarded history are deleted, within 70 s.
            outcomes = {name: set() for name in readers}
            for offset in range(FILE_SIZE - READ_SIZE, FILE_SIZE // 4, -(1 << 20)):
                for name, read_range in readers.items():
                    outcomes[name].add(classify_read(read_range, offset, contents))
                if all(outcome - {"frame1", "error"} for outcome in outcomes.values()):
                    break
                time.sleep(5)
        is_bug_shown = any(outcome - {"frame1", "error"} for outcome in outcomes.values())
        got = "; ".join(f"the {name} returned {sorted(outcome)}" for name, outcome in outcomes.items())
        require_promise(not is_bug_shown, "reads of the open frame1 return bytes of frame1 or an error", got)
