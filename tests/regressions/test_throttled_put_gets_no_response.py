"""boto3 times out if the gateway has read a whole body, and sends nothing while it stores the rows of a throttled PUT.

Paused servers stand for admission control, because they delay the rows for as long as the test needs.
"""

import socket
import urllib.parse

from client_scenarios import open_cluster
from local_cluster import pause_servers
from s3_scenarios import get_admin_key, get_endpoint, sign_request
from verdict import require_promise

CONTINUE_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"
BODY = bytes(100_000)


def test_throttled_put_gets_no_response():
    with open_cluster("--sites=1") as (cluster, _):
        endpoint = get_endpoint(cluster)
        headers = {"expect": "100-continue", "user-agent": "Botocore/1.43", "content-length": str(len(BODY))}
        target, fields = sign_request(endpoint, get_admin_key(cluster), "PUT", "/mx1/p1/scan/frame", headers=headers)
        lines = [f"PUT {target} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items()), "", ""]
        url = urllib.parse.urlsplit(endpoint)
        with socket.create_connection((url.hostname, url.port), timeout=120) as peer, peer.makefile("rb") as stream:
            peer.sendall("\r\n".join(lines).encode())
            assert stream.read(len(CONTINUE_RESPONSE)) == CONTINUE_RESPONSE
            with pause_servers(cluster.get_servers()[1:]):
                peer.sendall(BODY)
                response = stream.read(len(CONTINUE_RESPONSE))
            require_promise(response == CONTINUE_RESPONSE, "another interim response", response)
