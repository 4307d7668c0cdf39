"""A live reader of a staged file returns another file's bytes, without an error, after a rollback of the primary.

The rolled-back shard gives the reader's staged id to the next file. With --control the site is only restarted.
"""

import ctypes
import time

from local_cluster import PALDERA, kill_servers
from two_site_scenarios import open_cluster, snapshot_site
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/staging"
FILE_COUNT = 8


def test_live_reader_returns_other_file_after_rollback():
    library = ctypes.CDLL(str(PALDERA.parent.parent / "lib/libpaldera.so"))

    def read_start(reader):
        buffer, size = ctypes.create_string_buffer(16), ctypes.c_size_t()
        status = library.paldera_read_live_at(
            reader, ctypes.c_uint64(0), buffer, ctypes.c_size_t(16), ctypes.byref(size)
        )
        return buffer.raw[: size.value] if status == 0 else None

    with open_cluster() as (cluster, scratch_directory):
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/first", b"first")
        roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        client, readers = ctypes.c_void_p(), {}
        assert library.paldera_connect(bytes(cluster.get_client_config()), ctypes.byref(client)) == 0
        for index in range(FILE_COUNT):
            content, path, reader = b"result %d" % index, f"{DATASET}/result{index}", ctypes.c_void_p()
            cluster.put_bytes(path, content)
            assert library.paldera_open_live_file(client, path.encode(), ctypes.byref(reader)) == 0
            readers[content] = reader
        if IS_CONTROL:
            kill_servers(cluster.get_servers())
            cluster.start_cluster()
        else:
            roll_back_site()
        time.sleep(8)
        for index in range(FILE_COUNT):
            cluster.put_bytes(f"{DATASET}/other{index}", b"other %d" % index)
        outcomes = {content: read_start(reader) for content, reader in readers.items()}
        is_kept = all(outcome in (content, None) for content, outcome in outcomes.items())
        require_promise(is_kept, "each reader returns its file's bytes, or an error (None)", str(outcomes))
