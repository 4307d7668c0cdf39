"""S3 clients for a local cluster. Every client gets an explicit loopback endpoint and no ambient configuration."""

from __future__ import annotations

import contextlib
import http.client
import os
import socket
import ssl
import subprocess
import urllib.parse
import xml.etree.ElementTree as ElementTree
from dataclasses import dataclass, replace

import boto3
import botocore.auth
import botocore.awsrequest
import botocore.config
import botocore.credentials
import botocore.exceptions

import paldera
from local_cluster import REPOSITORY, LocalCluster, wait_until

BUCKET = "mx1"
TIMEOUT_S = 120
CLIENT_TIMEOUT_S = 600


class PayloadSigner(botocore.auth.S3SigV4Auth):
    """Signs the value of x-amz-content-sha256 that the caller has chosen."""

    def payload(self, request):
        return request.context["payload_hash"]


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def get_error(self):
        return self.status, ElementTree.fromstring(self.body).findtext("Code")

    def find_texts(self, name):
        return [element.text for element in ElementTree.fromstring(self.body).findall(f".//{{*}}{name}")]


def read_response(connection, method="GET"):
    response = http.client.HTTPResponse(connection, method=method)
    response.begin()
    return Response(response.status, response.headers, response.read())


@dataclass(frozen=True)
class Gateway:
    """One server's S3 endpoint, with one key."""

    cluster: LocalCluster
    endpoint: str
    access_key: str
    secret_key: str
    ca_file: str | None

    @classmethod
    def create_for_admin(cls, cluster):
        description = cluster.read_description()
        endpoint = cluster.get_servers()[0].s3_endpoint
        ca_file = description["ca_file"] if endpoint.startswith("https") else None
        return cls(cluster, endpoint, description["access_key"], description["secret_key"], ca_file)

    def select_server(self, site="primary", index=0):
        return replace(self, endpoint=self.cluster.get_servers(site)[index].s3_endpoint)

    def create_key(self, *options):
        key = self.cluster.run_json_command("key", "create", *options)
        return replace(self, access_key=key["access_key"], secret_key=key["secret_key"])

    def wait_until_key_is_known(self):
        wait_until(lambda: self.send_request("GET", "/").status == 200, f"{self.endpoint} accepts the key")
        return self

    def create_boto3_client(self):
        config = botocore.config.Config(
            signature_version="s3v4", read_timeout=TIMEOUT_S, retries={"max_attempts": 0}, proxies={}
        )
        session = boto3.Session(self.access_key, self.secret_key, region_name="us-east-1")
        return session.client("s3", endpoint_url=self.endpoint, verify=self.ca_file, config=config)

    def get_connection(self):
        return paldera.Connection(self.endpoint, self.access_key, self.secret_key, self.ca_file)

    def get_paldera_environment(self):
        names = ("ENDPOINT", "ACCESS_KEY", "SECRET_KEY", "CA_FILE")
        values = (self.endpoint, self.access_key, self.secret_key, self.ca_file or "")
        return {f"PALDERA_{name}": value for name, value in zip(names, values)}

    def get_client_environment(self, home_directory):
        """Return the whole environment of a client program."""
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(home_directory),
            "LANG": "C.UTF-8",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_DEFAULT_REGION": "us-east-1",
            "RCLONE_CONFIG_STORE_TYPE": "s3",
            "RCLONE_CONFIG_STORE_PROVIDER": "Other",
            "RCLONE_CONFIG_STORE_ENDPOINT": self.endpoint,
            "RCLONE_CONFIG_STORE_ACCESS_KEY_ID": self.access_key,
            "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY": self.secret_key,
        }
        return {**environment, **self.get_paldera_environment()}

    def open_socket(self):
        url = urllib.parse.urlsplit(self.endpoint)
        assert url.hostname == "127.0.0.1"
        connection = socket.create_connection((url.hostname, url.port), TIMEOUT_S)
        if url.scheme == "http":
            return connection
        return ssl.create_default_context(cafile=self.ca_file).wrap_socket(connection, server_hostname=url.hostname)

    def sign_headers(self, method, target, headers=(), payload_hash="UNSIGNED-PAYLOAD"):
        """Return the signer and the signed request. The query of `target` must be in canonical encoding."""
        host = urllib.parse.urlsplit(self.endpoint).netloc
        request = botocore.awsrequest.AWSRequest(method, self.endpoint + target, {"host": host, **dict(headers)})
        request.context["payload_hash"] = payload_hash
        signer = PayloadSigner(botocore.credentials.Credentials(self.access_key, self.secret_key), "s3", "eu-north-1")
        signer.add_auth(request)
        return signer, request

    def format_header(self, method, target, headers=(), **options):
        return format_header(method, target, self.sign_headers(method, target, headers, **options)[1].headers)

    def send_bytes(self, request, method="GET"):
        with self.open_socket() as connection:
            with contextlib.suppress(OSError):
                connection.sendall(request)
            return read_response(connection, method)

    def send_request(self, method, target, body=b"", headers=(), **options):
        """Send one signed request exactly as given, and follow no redirect."""
        headers = {"content-length": str(len(body)), **dict(headers)}
        return self.send_bytes(self.format_header(method, target, headers, **options) + body, method)


class ProgramRunner:
    """Runs the client programs of `program_directory` with the key of `gateway`."""

    def __init__(self, gateway, program_directory, home_directory):
        self.gateway, self.program_directory = gateway, program_directory
        self.environment = {**gateway.get_client_environment(home_directory), "PYTHONPATH": str(REPOSITORY / "python")}

    def get_ca_options(self, option_name):
        return [option_name, self.gateway.ca_file] if self.gateway.ca_file else []

    def run_program(self, name, *arguments, succeeds=True, **variables):
        command = [self.program_directory / name, *arguments]
        result = subprocess.run(
            command, env={**self.environment, **variables}, capture_output=True, timeout=CLIENT_TIMEOUT_S
        )
        assert (result.returncode == 0) == succeeds, result.stderr.decode()[-3000:]
        return result.stdout

    def run_rclone_command(self, *arguments, **options):
        return self.run_program("rclone", *self.get_ca_options("--ca-cert"), "--retries=1", *arguments, **options)

    def run_aws_command(self, *arguments, **options):
        endpoint_options = ["--endpoint-url", self.gateway.endpoint, *self.get_ca_options("--ca-bundle")]
        return self.run_program("aws", *endpoint_options, *arguments, **options)


def make_colliding_content(content):
    """Return other bytes of the same size and checksum: the difference is the polynomial of CRC-64/XZ."""
    difference = (0xC96C5795D7870F42 << 1 | 1).to_bytes(9, "little")
    return content[:-9] + bytes(left ^ right for left, right in zip(content[-9:], difference))


def list_items(client, operation, page_size, **arguments):
    pages = client.get_paginator(operation).paginate(
        Bucket=BUCKET, PaginationConfig={"PageSize": page_size}, **arguments
    )
    for page in pages:
        yield from sorted(
            [item["Key"] for item in page.get("Contents", [])]
            + [item["Prefix"] for item in page.get("CommonPrefixes", [])]
        )


def format_header(method, target, headers):
    lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    return "\r\n".join(lines).encode()


def get_error(operation, **arguments):
    """Return the HTTP status and the error code of a boto3 operation that must fail."""
    try:
        operation(**arguments)
    except botocore.exceptions.ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"], error.response["Error"]["Code"]
    raise AssertionError(f"{operation.__name__} succeeded")


def get_object_key(path):
    return path.removeprefix(f"/{BUCKET}/")


def create_bucket_gateway(cluster):
    """The admin's gateway, after it has created BUCKET, which other keys cannot do."""
    gateway = Gateway.create_for_admin(cluster)
    assert gateway.send_request("PUT", f"/{BUCKET}").status == 200
    return gateway
