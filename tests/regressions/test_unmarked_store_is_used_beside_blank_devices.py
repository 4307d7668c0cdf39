"""A server with blank devices opens the store of another site that has no `site-identity` file.

With --control the store is its own and has that file, and must stay.
"""

import shutil
import tempfile
from pathlib import Path

from core_scenarios import open_cluster
from local_cluster import copy_sparse, wait_until
from site_checks import count_outcomes
from test_unmarked_foreign_state_directory_is_accepted import SITE
from two_site_scenarios import empty_device
from verdict import IS_CONTROL, require_promise

FILES = {f"/mx/p1/scan{index}/frame": b"frame" for index in range(8)}


def test_unmarked_store_is_used_beside_blank_devices():
    with tempfile.TemporaryDirectory(prefix="paldera-") as directory:
        foreign_store = Path(directory, "metadata")
        with open_cluster(*SITE) as other_cluster:
            other_cluster.stop_cluster()
            copy_sparse(other_cluster.get_servers()[1].state_directory / "metadata", foreign_store)
        (foreign_store / "site-identity").unlink()

        with open_cluster(*SITE) as cluster:
            for path, content in FILES.items():
                cluster.put_bytes(path, content)
            cluster.stop_cluster()
            server = cluster.get_servers()[1]
            store = server.state_directory / "metadata"
            for device in server.devices:
                empty_device(device)
            if not IS_CONTROL:
                shutil.rmtree(store)
                copy_sparse(foreign_store, store)
            database_id = (store / "IDENTITY").read_text()
            log_size = len(server.read_log())
            server.start_process()
            wait_until(lambda: "listens on" in server.read_log()[log_size:], "it starts")
            is_used = (store / "IDENTITY").read_text() == database_id
            require_promise(is_used == IS_CONTROL, "only the own store is used", f"is_used={is_used}")
            assert IS_CONTROL or (store.with_name("metadata.set-aside") / "IDENTITY").read_text() == database_id
            cluster.start_cluster()
            outcomes = count_outcomes(cluster, FILES, 30)
            require_promise(set(outcomes) == {"intact"}, "all files are intact", outcomes)
