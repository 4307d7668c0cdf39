"""A server has only an unmarked store of another site, which does not name it, and no saved cluster map.

With --control the store is its own, and must be marked again.
"""

import shutil
import tempfile
from pathlib import Path

from core_scenarios import open_cluster
from local_cluster import copy_sparse, wait_until
from site_checks import count_outcomes
from test_unmarked_foreign_state_directory_is_accepted import start_without_marks
from test_unmarked_store_of_another_server_is_accepted import SITE, list_replica_names, stop_initialized_cluster
from verdict import IS_CONTROL, require_promise

FILES = {"/mx/p1/scan/frame": b"frame"}
REFUSAL_TEXT = "belongs to another site"


def test_unmarked_store_without_saved_map_is_accepted():
    with tempfile.TemporaryDirectory(prefix="paldera-") as directory:
        foreign_store = Path(directory, "metadata")
        with open_cluster(*SITE) as other_cluster:
            foreign_names = list_replica_names(other_cluster)
            stop_initialized_cluster(other_cluster)
            copy_sparse(other_cluster.get_server(min(foreign_names)).state_directory / "metadata", foreign_store)

        with open_cluster(*SITE) as cluster:
            for path, content in FILES.items():
                cluster.put_bytes(path, content)
            other_names = {server.name for server in cluster.get_servers()} - foreign_names
            server = cluster.get_server(min(list_replica_names(cluster) if IS_CONTROL else other_names))
            stop_initialized_cluster(cluster)
            store = server.state_directory / "metadata"
            (server.state_directory / "cluster-map").unlink()
            if not IS_CONTROL:
                shutil.rmtree(store)
                copy_sparse(foreign_store, store)
            start_without_marks(server)
            for other_server in cluster.get_servers():
                if other_server.name != server.name:
                    other_server.start_process()
            mark = store / "site-identity"
            wait_until(lambda: mark.exists() or REFUSAL_TEXT in server.read_log(), "it is marked or refused", 60)
            require_promise(mark.exists() == IS_CONTROL, "only the own store is marked", server.read_log()[-300:])
            outcomes = count_outcomes(cluster, FILES, 30)
            require_promise(set(outcomes) == {"intact"}, "all files are intact", outcomes)
