"""A site serves the status page off loopback over plain HTTP, with the names that a token grants.

With a certificate the page needs TLS there, and without one it refuses tokens. The address exists only in the test's
network namespace. With --control the request has no token.
"""

import dataclasses
import http.client
import ssl
import subprocess
import urllib.request

from core_scenarios import get_cluster_options, open_cluster
from direct_http import open_url
from local_cluster import wait_until
from status_helpers import create_token, fetch_document, wait_for_document
from verdict import IS_CONTROL, require_promise

HOST = "192.0.2.1"
BEAMLINE = "privatebeamline"


def move_status_listener(cluster):
    """Restart the site with the first server's status listener at HOST, and return that server."""
    server = cluster.get_servers()[0]
    address = server.status_endpoint.removeprefix("http://")
    new_address = address.replace("127.0.0.1", HOST)
    subprocess.run(["ip", "address", "replace", f"{HOST}/32", "dev", "lo"], check=True)
    cluster.stop_cluster()
    cluster.get_site_config().write_text(cluster.get_site_config().read_text().replace(address, new_address))
    cluster.start_cluster()
    return dataclasses.replace(server, status_endpoint=f"http://{new_address}")


def fetch_page_with_tls(cluster, server, token):
    context = ssl.create_default_context(cafile=cluster.read_description()["ca_file"])
    context.check_hostname = False  # The generated certificate does not name HOST.
    url = server.status_endpoint.replace("http:", "https:") + "/"
    with open_url(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"}), 120, context) as response:
        return response.read().decode()


def check_listener_off_loopback(has_certificate):
    with open_cluster(*get_cluster_options(), *["--tls"] * has_certificate) as cluster:
        cluster.put_bytes(f"/{BEAMLINE}/p1/scan/frame", b"frame")
        server = move_status_listener(cluster)
        token = create_token(cluster)
        wait_for_document(cluster.get_servers()[1], "/", BEAMLINE, token=token)
        try:
            status, page = fetch_document(server, "/", None if IS_CONTROL else token)
        except (OSError, http.client.HTTPException) as error:
            status, page = None, str(error)
        is_refused = IS_CONTROL or status == (None if has_certificate else 403)
        require_promise(is_refused and BEAMLINE not in page, "plain HTTP accepts no token", f"status={status}")
        if has_certificate:
            wait_until(lambda: BEAMLINE in fetch_page_with_tls(cluster, server, token), "the page names the beamline")
        else:
            assert fetch_document(server, "/token")[0] == 403 and fetch_document(server, "/metrics")[0] == 200


def test_status_token_is_accepted_without_tls():
    check_listener_off_loopback(has_certificate=True)


def test_status_token_is_accepted_without_certificate():
    check_listener_off_loopback(has_certificate=False)
