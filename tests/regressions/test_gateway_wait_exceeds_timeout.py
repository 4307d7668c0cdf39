"""`wait --timeout 3` through a gateway that stops answering takes 60 s. With --control the gateway keeps answering."""

import contextlib
import select
import socket
import subprocess
import time
from urllib.parse import urlsplit

import paldera
import pytest
from guard_scenarios import open_cluster
from local_cluster import PALDERA, make_environment, make_key_variables
from s3_scenarios import get_admin_key, get_endpoint
from verdict import IS_CONTROL, require_promise

MAX_DURATION_S = 20  # The timeout, 10 s for a site that does not answer, and a margin.
MAX_PYTHON_DURATION_S = 18  # Likewise, but below the package's socket timeout of 20 s.
SOCKET_TIMEOUT_S = 60


def forward_until_marker(client, gateway, marker):
    """Forward in both directions, and return after the data that contains `marker`, or at the end of a stream."""
    while True:
        source = select.select([client, gateway], [], [], SOCKET_TIMEOUT_S)[0][0]
        data = source.recv(1 << 16)
        (gateway if source is client else client).sendall(data)
        if not data or (marker in data and not IS_CONTROL):
            return


def check_wait_through_stalled_proxy(marker):
    with open_cluster() as cluster, socket.create_server(("127.0.0.1", 0)) as listener:
        cluster.cut_wan()
        cluster.put_bytes("/mx1/p1/scan/frame", b"frame")
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        command = subprocess.Popen(
            [PALDERA, "wait", "/mx1/p1/scan/frame", "--remote-safe", "--timeout", "3", "--endpoint", endpoint],
            env=make_environment(make_key_variables(get_admin_key(cluster))),
        )
        listener.settimeout(SOCKET_TIMEOUT_S)
        url = urlsplit(get_endpoint(cluster))
        with listener.accept()[0] as client, socket.create_connection((url.hostname, url.port)) as gateway:
            with contextlib.suppress(ConnectionError):
                forward_until_marker(client, gateway, marker)
            with contextlib.suppress(subprocess.TimeoutExpired):
                command.wait(MAX_DURATION_S)
            exit_status = command.returncode
            command.kill()
            command.wait()
        require_promise(exit_status == 4, f"exit status 4 within {MAX_DURATION_S} s", exit_status)


def test_gateway_wait_exceeds_timeout_before_response():
    check_wait_through_stalled_proxy(b"paldera-remote-safe")


def test_gateway_wait_exceeds_timeout_during_response():
    check_wait_through_stalled_proxy(b"text/event-stream")


def test_gateway_wait_exceeds_timeout_while_connecting():
    check_wait_through_stalled_proxy(b"GET ")


def test_python_wait_exceeds_timeout():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        if not IS_CONTROL:  # With --control the connection is refused.
            listener.listen()
        connection = paldera.Connection(f"http://127.0.0.1:{listener.getsockname()[1]}", "access_key", "secret_key")
        start_time = time.monotonic()
        with pytest.raises(TimeoutError):
            paldera.wait_until_remote_safe("/mx1/p1/scan/frame", timeout_s=3, connection=connection)
        duration_s = time.monotonic() - start_time
    require_promise(duration_s < MAX_PYTHON_DURATION_S, f"duration_s < {MAX_PYTHON_DURATION_S}", f"{duration_s=:.1f}")
