"""Signed requests to a gateway, with the standard library only."""

from __future__ import annotations

import contextlib
import hashlib
import hmac
import http.client
import json
import math
import os
import re
import ssl
import time
import urllib.parse
from dataclasses import dataclass, field
from typing import Any, Iterator, Mapping

from ._key_encoding import parse_path

# The gateway sends a heartbeat every 2 s.
SILENCE_TIMEOUT_S = 20.0
# How long a silent gateway is awaited at or after a deadline.
MIN_SILENCE_TIMEOUT_S = 10.0
ENDPOINT_PATTERN = re.compile(r"https?://([\w.-]+|\[[\w:.%]+\])(:(?P<port>[0-9]+))?/?", re.IGNORECASE)


class PalderaError(Exception):
    """An error that the gateway reported. `status` is its HTTP status, such as 403 or 404."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


def _read_variable(name: str) -> str:
    if not os.environ.get(name):
        raise ValueError(f"set the environment variable {name}, or pass connection=paldera.Connection(...)")
    return os.environ[name]


@dataclass(frozen=True)
class Connection:
    """The URL of a gateway and a key. Without `ca_file`, the system's certificate authorities are trusted."""

    endpoint: str
    access_key: str
    secret_key: str = field(repr=False)
    ca_file: str | None = None

    def __post_init__(self) -> None:
        match = ENDPOINT_PATTERN.fullmatch(self.endpoint)
        if not match or int(match["port"] or 0) > 65535:
            raise ValueError(f"endpoint={self.endpoint!r} is not of the form https://host[:port]")

    @classmethod
    def read_environment(cls) -> Connection:
        """Use PALDERA_ENDPOINT, PALDERA_ACCESS_KEY, PALDERA_SECRET_KEY and, if it is set, PALDERA_CA_FILE."""
        endpoint, access_key, secret_key = (
            _read_variable(f"PALDERA_{name}") for name in ("ENDPOINT", "ACCESS_KEY", "SECRET_KEY")
        )
        return cls(endpoint, access_key, secret_key, os.environ.get("PALDERA_CA_FILE") or None)

    def get_storage_options(self) -> dict[str, Any]:
        """Return the arguments of `s3fs.S3FileSystem` and `fsspec.open`, without the cache that hides new files."""
        client_arguments = {"endpoint_url": self.endpoint, "region_name": "us-east-1", "verify": self.ca_file or True}
        return {
            "key": self.access_key,
            "secret": self.secret_key,
            "client_kwargs": client_arguments,
            "use_listings_cache": False,
        }


def _sign_request(connection: Connection, host: str, path: str, query: str) -> dict[str, str]:
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    headers = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    names = ";".join(headers)
    lines = ["GET", path, query, *(f"{name}:{value}" for name, value in headers.items()), "", names, "UNSIGNED-PAYLOAD"]
    request_hash = hashlib.sha256("\n".join(lines).encode()).hexdigest()
    signature = f"AWS4{connection.secret_key}".encode()
    for message in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"):
        signature = hmac.digest(signature, message.encode(), "sha256")
    claims = f"Credential={connection.access_key}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
    return {**headers, "authorization": f"AWS4-HMAC-SHA256 {claims}"}


def _get_silence_timeout(deadline: float) -> float:
    return min(max(deadline - time.monotonic(), MIN_SILENCE_TIMEOUT_S), SILENCE_TIMEOUT_S)


def _create_http_connection(connection: Connection, timeout_s: float) -> http.client.HTTPConnection:
    url = urllib.parse.urlsplit(connection.endpoint)
    if url.scheme == "http":
        return http.client.HTTPConnection(url.netloc, timeout=timeout_s)
    try:
        context = ssl.create_default_context(cafile=connection.ca_file)
    except OSError as error:
        raise ValueError(f"cannot load ca_file={connection.ca_file!r}: {error}") from error
    return http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=context)


def read_messages(
    connection: Connection, path: str, parameters: Mapping[str, object], deadline: float = math.inf
) -> Iterator[tuple[str, Any]]:
    """Yield the name and data of each server-sent event. Raise ConnectionError when the stream ends.

    `deadline`, of time.monotonic(), shortens the wait for a silent gateway.
    """
    encoded_path = urllib.parse.quote(parse_path(path))
    query = urllib.parse.urlencode(sorted(parameters.items()))
    headers = _sign_request(connection, urllib.parse.urlsplit(connection.endpoint).netloc, encoded_path, query)
    with contextlib.closing(_create_http_connection(connection, _get_silence_timeout(deadline))) as http_connection:
        http_connection.request("GET", f"{encoded_path}?{query}", headers=headers)
        stream_socket = http_connection.sock  # getresponse() can detach it.
        response = http_connection.getresponse()
        if response.status != 200:
            message = response.getheader("x-paldera-error-message") or f"HTTP status {response.status}"
            raise PalderaError(response.status, urllib.parse.unquote(message))
        name = ""
        for line in response:
            if not response.isclosed():
                stream_socket.settimeout(_get_silence_timeout(deadline))
            if line.startswith(b"event: "):
                name = line[7:].strip().decode()
            elif line.startswith(b"data: ") and line.endswith(b"\n"):
                data = json.loads(line[6:])
                if name == "error":
                    raise PalderaError(data["status"], data["message"])
                yield name, data
    raise ConnectionError(f"the stream from {connection.endpoint} has no end message")


def is_transient(error: Exception) -> bool:
    """Return whether the same request may succeed later."""
    if isinstance(error, PalderaError):
        return error.status in (502, 503, 504)
    if isinstance(error, ssl.SSLError):
        # WRONG_VERSION_NUMBER means that an https:// endpoint serves plain HTTP.
        return not isinstance(error, ssl.CertificateError) and getattr(error, "reason", None) != "WRONG_VERSION_NUMBER"
    return isinstance(error, (OSError, http.client.HTTPException))
