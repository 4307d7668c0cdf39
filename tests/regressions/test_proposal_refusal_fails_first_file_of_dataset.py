"""An open file fails when its proposal reaches its quota or is closed, if it is the first file of a new dataset.

Open files must continue. --control: the dataset already has a file.
"""

import ctypes
import time

from local_cluster import REPOSITORY
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

RULES = {"/b/full": ("quota", "/b/full", "100kB"), "/b/closed": ("close", "/b/closed")}
CONTENT = b"x" * 200_000


def test_proposal_refusal_fails_first_file_of_dataset():
    library = ctypes.CDLL(str(REPOSITORY / "build/release/lib/libpaldera.so"))
    library.paldera_get_error_message.restype = ctypes.c_char_p
    with open_cluster("--sites", 1, "--failure-timeout", "500ms") as (cluster, _):
        client, writers, errors = ctypes.c_void_p(), [], []
        assert library.paldera_connect(bytes(cluster.get_client_config()), ctypes.byref(client)) == 0
        for proposal in RULES:
            cluster.put_bytes(f"{proposal}/scan1/frame", CONTENT)
            cluster.run_command("mkdir", f"{proposal}/scan2")
            if IS_CONTROL:
                cluster.put_bytes(f"{proposal}/scan2/log", b"x")
            writers.append(writer := ctypes.c_void_p())
            assert library.paldera_create_file(client, f"{proposal}/scan2/master".encode(), ctypes.byref(writer)) == 0
        time.sleep(2)
        for arguments in RULES.values():
            cluster.run_command("admin", "proposal", *arguments)
        time.sleep(12)  # Longer than the 20 failure timeouts in which shards accept files without a draft.
        for writer in writers:
            library.paldera_write_at(writer, ctypes.c_uint64(0), CONTENT, ctypes.c_size_t(len(CONTENT)))
            if library.paldera_close_writer(writer) != 0:
                errors.append(library.paldera_get_error_message().decode())
        require_promise(not errors, "both open files are saved", errors)
