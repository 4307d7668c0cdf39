"""S3 transfers that stop in the middle, at the first gateway of a local cluster without TLS."""

from __future__ import annotations

import contextlib
import resource
import select
import socket
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Mapping

from botocore.auth import S3SigV4QueryAuth  # type: ignore[import]
from botocore.awsrequest import AWSRequest  # type: ignore[import]
from botocore.credentials import Credentials  # type: ignore[import]

from direct_http import open_url
from local_cluster import LocalCluster, read_peak_memory_bytes

Key = Mapping[str, str]

TIMEOUT_S = 120
# Small buffers keep thousands of paused transfers from exhausting the kernel's memory for TCP.
SOCKET_BUFFER_BYTES = 16 << 10
UPLOAD_PREFIX = bytes(2 << 20)


class PausedTransfers(contextlib.ExitStack):
    """As a context manager, it closes its connections on exit."""

    def __init__(self, cluster: LocalCluster) -> None:
        super().__init__()
        self.cluster = cluster
        self.server = cluster.get_servers()[0]
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    def create_keys(self, key_count: int, *options: str) -> list[Key]:
        with ThreadPoolExecutor(8) as pool:
            keys = [pool.submit(self.cluster.run_json_command, "key", "create", *options) for _ in range(key_count)]
        return [key.result() for key in keys]

    def open_connection(self, address: str) -> socket.socket:
        host, _, port = address.removeprefix("http://").rpartition(":")
        connection = self.enter_context(socket.socket())
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            connection.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
        connection.settimeout(TIMEOUT_S)
        connection.connect((host, int(port)))
        return connection

    def presign_url(self, key: Key, method: str, path: str) -> str:
        request = AWSRequest(method, self.server.s3_endpoint + path)
        S3SigV4QueryAuth(Credentials(key["access_key"], key["secret_key"]), "s3", "us-east-1").add_auth(request)
        return str(request.url)

    def send_header(self, key: Key, method: str, path: str, body_size: int = 0) -> socket.socket:
        url = urllib.parse.urlsplit(self.presign_url(key, method, path))
        connection = self.open_connection(self.server.s3_endpoint)
        fields = f"host: {url.netloc}\r\ncontent-length: {body_size}\r\n"
        connection.sendall(f"{method} {url.path}?{url.query} HTTP/1.1\r\n{fields}\r\n".encode())
        return connection

    def start_downloads(self, keys: list[Key], path: str) -> list[socket.socket]:
        """Request `path` once for each element of `keys`, and read nothing."""
        return [self.send_header(key, "GET", path) for key in keys]

    def start_uploads(
        self, keys: list[Key], directory: str, duration_s: float, awaits_response: bool = False
    ) -> list[socket.socket]:
        """Start an upload for each element of `keys`, and send as much of its first 2 MiB as fits into `duration_s`.

        With `awaits_response`, sending continues after `duration_s` until the gateway has answered an upload.
        """
        connections = [
            self.send_header(key, "PUT", f"{directory}/{index}", 2 * len(UPLOAD_PREFIX))
            for index, key in enumerate(keys)
        ]
        unsent = {connection: memoryview(UPLOAD_PREFIX) for connection in connections}
        responses = select.poll()
        for connection in connections:
            connection.setblocking(False)
            responses.register(connection, select.POLLIN)
        start_time = time.monotonic()
        while unsent:
            elapsed_s = time.monotonic() - start_time
            if elapsed_s >= duration_s and (not awaits_response or responses.poll(0)):
                break
            if elapsed_s > TIMEOUT_S:
                raise TimeoutError(f"the gateway neither read nor answered {len(unsent)} uploads in {TIMEOUT_S} s")
            for connection, data in list(unsent.items()):
                with contextlib.suppress(BlockingIOError, ConnectionError):
                    unsent[connection] = data[connection.send(data) :]
            unsent = {connection: data for connection, data in unsent.items() if data}
        for connection in connections:
            connection.settimeout(TIMEOUT_S)
        return connections

    def transfer_object(self, key: Key, method: str, path: str, body: bytes | None = None) -> bytes:
        """Return the body of the response. Raise HTTPError if the request fails."""
        request = urllib.request.Request(self.presign_url(key, method, path), body, method=method)
        with open_url(request, TIMEOUT_S) as response:
            return response.read()

    def measure_requests(self, step: str, key: Key, path_prefix: str, content: bytes) -> dict[str, float]:
        """Write and read files for 6 s. Return the longest durations and the server's peak memory, named by `step`."""
        write_durations: list[float] = []
        read_durations: list[float] = []
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            path, start_time = f"{path_prefix}-{step}-{len(write_durations)}", time.monotonic()
            self.transfer_object(key, "PUT", path, content)
            write_durations.append(time.monotonic() - start_time)
            if self.transfer_object(key, "GET", path) != content:
                raise RuntimeError(f"{path} differs from the uploaded bytes")
            read_durations.append(time.monotonic() - start_time - write_durations[-1])
            time.sleep(0.05)
        return {
            f"{step}_max_put_s": max(write_durations),
            f"{step}_max_get_s": max(read_durations),
            f"{step}_memory_mb": read_peak_memory_bytes(self.server.pid) / 1e6,
        }
