"""A reader that has read a file backwards reports DATA_LOSS for intact data after its chunks have moved.

The reader caches 8 overlapping layout pages. Four disks are evacuated in turn, and then one server is paused.
Each retry drops one stale page, so the retries end before the layout is fetched again.
With --control the reader has read forwards, and so caches one page for the range.
"""

import ctypes
import os
import time

from core_scenarios import SMALL_OPTIONS, open_cluster
from local_cluster import PALDERA, pause_servers
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

PATH = "/tomo/p1/scan/frames"
READ_SIZE = 4096
PARITY_COUNT = 3
PIECE_COUNT = 3000  # Each piece between two holes is an extent, so the layout has several pages.
PIECE_STRIDE = 1 << 24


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


def test_stale_layout_pages_report_data_loss():
    with open_cluster(*SMALL_OPTIONS, "--shards", 1) as cluster:
        piece = os.urandom(READ_SIZE)
        offsets = [index * PIECE_STRIDE for index in range(PIECE_COUNT)]
        with open_mount(cluster) as mount:
            mount.get_path(PATH).parent.mkdir(parents=True)
            with open(mount.get_path(PATH), "wb", buffering=0) as file:
                for offset in offsets:
                    os.pwrite(file.fileno(), piece, offset)
        cluster.wait_until_drained()
        reader = LibraryReader(cluster.get_client_config(), PATH)
        for offset in offsets[-10:] if IS_CONTROL else reversed(offsets[-10:]):
            reader.read_range(offset)

        chunks = cluster.run_json_lines_command("admin", "locate", PATH)[-1]["chunks"]
        for chunk in chunks[: PARITY_COUNT + 1]:
            cluster.run_command("admin", "device", "evacuate", chunk["server"], chunk["device"], "--wait", timeout_s=60)
            cluster.run_command("admin", "device", "cancel-evacuation", chunk["server"], chunk["device"])
        time.sleep(15)  # The servers delete the old chunks.
        leader_name = cluster.run_json_lines_command("admin", "shards")[0]["leader"]
        paused_name = next(chunk["server"] for chunk in chunks if chunk["server"] != leader_name)
        with pause_servers([cluster.get_server(paused_name)]):
            start_time = time.monotonic()
            try:
                outcome = "intact" if reader.read_range(offsets[-1]) == piece else "wrong bytes"
            except OSError as error:
                outcome = str(error)
            duration_s = time.monotonic() - start_time
            is_intact = LibraryReader(cluster.get_client_config(), PATH).read_range(offsets[-1]) == piece
    got = f"{outcome} after {duration_s:.1f} s; a new reader gets the right bytes: {is_intact}"
    require_promise(outcome == "intact", "the open reader returns the right bytes", got)
