"""An S3 client whose requests can be abandoned."""

import contextlib
import http.client
import json
import urllib.parse
from dataclasses import dataclass
from typing import Iterator, Mapping

from local_cluster import LocalCluster
from s3_scenarios import sign_request


@dataclass(frozen=True)
class S3Response:
    status: int
    headers: Mapping[str, str]
    body: bytes


class S3Client:
    """Sends one signed request for each call, without retries and without following redirects."""

    def __init__(self, endpoint: str, access_key: str, secret_key: str, timeout_s: float = 90) -> None:
        self.host = urllib.parse.urlsplit(endpoint).netloc
        self.endpoint, self.timeout_s = endpoint, timeout_s
        self.key = {"access_key": access_key, "secret_key": secret_key}

    def start_request(
        self, method, path, query=None, body=b"", headers=None, connection=None
    ) -> http.client.HTTPConnection:
        target, fields = sign_request(self.endpoint, self.key, method, path, query, headers)
        connection = connection or http.client.HTTPConnection(self.host, timeout=self.timeout_s)
        connection.request(method, target, body, fields)
        return connection

    def send_request(self, method, path, query=None, body=b"", headers=None) -> S3Response:
        with contextlib.closing(self.start_request(method, path, query, body, headers)) as connection:
            response = connection.getresponse()
            return S3Response(response.status, {k.lower(): v for k, v in response.getheaders()}, response.read())

    def read_feed(self, path: str, **parameters: object) -> Iterator[tuple[str, dict]]:
        """Yield the name and the data of each server-sent event."""
        with contextlib.closing(self.start_request("GET", path, {"paldera-feed": "", **parameters})) as connection:
            response = connection.getresponse()
            if response.status != 200:
                raise ConnectionError(f"the feed of path={path} has status={response.status}")
            name = ""
            for line in response:
                if line.startswith(b"event: "):
                    name = line[7:].strip().decode()
                elif line.startswith(b"data: ") and line.endswith(b"\n"):
                    yield name, json.loads(line[6:])


def create_s3_client(cluster: LocalCluster, site: str = "primary", index: int = 0, timeout_s: float = 90) -> S3Client:
    description = cluster.read_description()
    endpoint = description["sites"][site]["servers"][index]["s3_endpoint"]
    return S3Client(endpoint, description["access_key"], description["secret_key"], timeout_s)
