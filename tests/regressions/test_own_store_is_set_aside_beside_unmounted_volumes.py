"""A server starts with its own unmarked store and one blank disk, before the volumes of its other devices are mounted.

With --control they are mounted.
"""

from core_scenarios import open_cluster
from local_cluster import wait_until
from site_checks import count_outcomes
from test_unmarked_foreign_state_directory_is_accepted import SITE, start_without_marks
from two_site_scenarios import empty_device
from verdict import IS_CONTROL, require_promise

FILES = {f"/mx/p1/scan{index}/frame": b"frame" for index in range(8)}


def test_own_store_is_set_aside_beside_unmounted_volumes():
    with open_cluster(*SITE) as cluster:
        for path, content in FILES.items():
            cluster.put_bytes(path, content)
        cluster.stop_cluster()
        server = cluster.get_servers()[1]
        store = server.state_directory / "metadata"
        database_id = (store / "IDENTITY").read_text()
        *other_devices, replaced_disk = server.devices
        empty_device(replaced_disk)
        for device in [] if IS_CONTROL else other_devices:
            device.rename(device.with_name(f"{device.name}.unmounted"))
        assert start_without_marks(server)
        is_kept = (store / "IDENTITY").read_text() == database_id
        require_promise(is_kept, "the store stays", server.read_log()[-300:])
        cluster.start_cluster()
        wait_until((store / "site-identity").exists, "the store is marked")
        outcomes = count_outcomes(cluster, FILES, 30)
        require_promise(set(outcomes) == {"intact"}, "all files are intact", outcomes)
