"""A gateway that was paused executes a PUT and a DELETE long after their client has timed out and closed the
connection.

The client repeats each request at another gateway, which is permitted, and continues. The late requests then replace
and delete staged files whose closes were acknowledged. The control sends no request to the paused gateway.
"""

import socket
import time

from guard_scenarios import open_cluster
from history_scenarios import create_s3_client
from local_cluster import pause_servers
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"


def test_abandoned_s3_request_replaces_newer_file():
    with open_cluster() as cluster:
        cluster.run_command("stage", DATASET)
        paused_gateway, gateway = create_s3_client(cluster, index=7, timeout_s=3), create_s3_client(cluster, index=0)
        cluster.put_bytes(f"{DATASET}/result", b"version 1")
        paused_gateway.send_request("GET", f"{DATASET}/result")
        with pause_servers([cluster.get_servers()[7]]):
            for method, name, body in (("PUT", "checkpoint", b"version 1"), ("DELETE", "result", b"")):
                try:
                    if not IS_CONTROL:
                        paused_gateway.send_request(method, f"{DATASET}/{name}", body=body)
                        raise RuntimeError("the paused gateway answered")
                except socket.timeout:
                    pass  # send_request has closed the connection.
                for request_method, request_body in ((method, body), ("PUT", b"version 2")):
                    if (
                        status := gateway.send_request(request_method, f"{DATASET}/{name}", body=request_body).status
                    ) >= 300:
                        raise RuntimeError(f"{request_method} of name={name} returned status={status}")
            time.sleep(5)
        time.sleep(10)
        responses = {name: gateway.send_request("GET", f"{DATASET}/{name}") for name in ("checkpoint", "result")}
        got = {
            name: response.body if response.status == 200 else response.status for name, response in responses.items()
        }
        require_promise(set(got.values()) == {b"version 2"}, "both files hold b'version 2'", str(got))
