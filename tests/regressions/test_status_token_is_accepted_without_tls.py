"""A site with a certificate serves the status page off loopback over plain HTTP, with the names that a token grants.

The address exists only in the test's network namespace. With --control the request has no token.
"""

import dataclasses
import subprocess

from core_scenarios import get_cluster_options, open_cluster
from local_cluster import wait_until
from status_helpers import create_token, fetch_document
from verdict import IS_CONTROL, known_issue, require_promise

HOST = "192.0.2.1"
BEAMLINE = "privatebeamline"


def move_status_listener(cluster):
    """Restart the site with the first server's status listener at HOST, and return that server."""
    server = cluster.get_servers()[0]
    address = server.status_endpoint.removeprefix("http://")
    new_address = address.replace("127.0.0.1", HOST)
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    cluster.stop_cluster()
    cluster.get_site_config().write_text(cluster.get_site_config().read_text().replace(address, new_address))
    cluster.start_cluster()
    return dataclasses.replace(server, status_endpoint=f"http://{new_address}")


@known_issue
def test_status_token_is_accepted_without_tls():
    with open_cluster(*get_cluster_options(), "--tls") as cluster:
        cluster.put_bytes(f"/{BEAMLINE}/p1/scan/frame", b"frame")
        server = move_status_listener(cluster)
        token = None if IS_CONTROL else create_token(cluster)
        try:
            is_revealed = wait_until(lambda: BEAMLINE in fetch_document(server, "/", token)[1], "it is named", 30)
        except TimeoutError:
            is_revealed = False
        require_promise(not is_revealed, "no beamline's name over plain HTTP", f"is_revealed={is_revealed}")
