"""A C library client at North keeps the certificate authority of its first redirect, also after `admin rotate ca`.

From the step `activate` on, each of its reads of a file that is only at the primary fails, until the program connects
again. With --control the client's first redirect follows the rotation.
"""

import ctypes
import time
from pathlib import Path

from operator_scenarios import NEW_PROGRAM, open_cluster, require_success, run_client
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = (
    "--servers",
    6,
    "--code",
    "2+3",
    "--disks-per-server",
    1,
    "--shards",
    2,
    "--flash-size",
    "64MiB",
    "--disk-size",
    "256MiB",
)
STAGED_PATH = "/mx/p1/analysis/result"
MAP_REFRESH_S = 3


def open_file(library, client):
    """Return the status and the error message of `paldera_open_file` for STAGED_PATH."""
    reader = ctypes.c_void_p()
    status = library.paldera_open_file(client, STAGED_PATH.encode(), ctypes.byref(reader))
    if status != 0:
        return status, library.paldera_get_error_message().decode()
    library.paldera_close_reader(reader)
    return status, ""


def rotate_authority(cluster):
    for step in ("prepare", "activate", "finish"):
        require_success(run_client(cluster, "admin", "rotate", "ca", step, cluster.directory, "--yes"))
        restarts = [
            cluster.start_command("admin", "restart", "--if-changed", site=site) for site in ("primary", "north")
        ]
        exit_statuses = [restart.wait() for restart in restarts]
        if any(exit_statuses):
            raise RuntimeError(f"the restarts after step={step} have exit_statuses={exit_statuses}")


def test_library_cannot_redirect_after_authority_rotation():
    library = ctypes.CDLL(str(NEW_PROGRAM.parent.parent / "lib/libpaldera.so"))
    library.paldera_get_error_message.restype = ctypes.c_char_p
    with open_cluster(*SITE_OPTIONS) as cluster:
        require_success(run_client(cluster, "stage", Path(STAGED_PATH).parent))
        require_success(run_client(cluster, "put", "-", STAGED_PATH, stdin=b"result"))
        config_path = cluster.directory / "library.toml"
        config_path.write_text('operation_timeout = "10s"\n' + cluster.get_client_config("north").read_text())
        config_path.chmod(0o600)
        client = ctypes.c_void_p()
        if library.paldera_connect(bytes(config_path), ctypes.byref(client)) != 0:
            raise RuntimeError(library.paldera_get_error_message())
        if not IS_CONTROL and (outcome := open_file(library, client))[0] != 0:
            raise RuntimeError(f"the redirect before the rotation has outcome={outcome}")
        rotate_authority(cluster)
        time.sleep(MAP_REFRESH_S)
        require_success(run_client(cluster, "get", STAGED_PATH, "-", site="north"))
        outcome = open_file(library, client)
        library.paldera_disconnect(client)
        require_promise(
            outcome[0] == 0, "the redirected read succeeds, as that of a new client does", f"outcome={outcome}"
        )
