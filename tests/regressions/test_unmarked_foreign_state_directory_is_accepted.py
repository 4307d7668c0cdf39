"""A server starts with the state directory of another site that only releases without `site-identity` files have used.

With --control it starts with its own directory, also without those files.
"""

import shutil
import tempfile
from pathlib import Path

from core_scenarios import open_cluster
from local_cluster import copy_sparse, wait_until
from verdict import IS_CONTROL, require_promise

SITE = ("--sites", 1, "--servers", 5, "--code", "2+3", "--shards", 4, "--flash-size", "32MiB", "--disk-size", "128MiB")


def start_without_marks(server):
    """Return whether the server listens. Otherwise it has exited."""
    for path in server.state_directory.glob("*/site-identity"):
        path.unlink()
    log_size = len(server.read_log())
    server.start_process()
    wait_until(lambda: any(text in server.read_log()[log_size:] for text in ("listens on", "paldera: ")), "it starts")
    return "listens on" in server.read_log()[log_size:]


def test_unmarked_foreign_state_directory_is_accepted():
    with tempfile.TemporaryDirectory(prefix="paldera-") as directory:
        foreign_directory = Path(directory, "state")
        with open_cluster(*SITE) as other_cluster:
            other_cluster.stop_cluster()
            copy_sparse(other_cluster.get_servers()[1].state_directory, foreign_directory)

        with open_cluster(*SITE) as cluster:
            cluster.stop_cluster()
            assert start_without_marks(cluster.get_servers()[0])
            server = cluster.get_servers()[1]
            if not IS_CONTROL:
                shutil.rmtree(server.state_directory)
                copy_sparse(foreign_directory, server.state_directory)
            is_listening = start_without_marks(server)
            require_promise(is_listening == IS_CONTROL, "only the own directory is accepted", server.read_log()[-300:])
