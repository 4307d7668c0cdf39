"""S3 clients: boto3, current third-party programs, and single signed requests."""

import contextlib
import hashlib
import hmac
import http.client
import json
import os
import subprocess
import tempfile
import time
import urllib.parse
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from local_cluster import REPOSITORY, wait_until

CLIENT_DIRECTORY = REPOSITORY / "build/s3-clients/bin"


def get_admin_key(cluster):
    description = cluster.read_description()
    return {"access_key": description["access_key"], "secret_key": description["secret_key"]}


def get_endpoint(cluster, site="primary", index=0):
    return cluster.get_servers(site)[index].s3_endpoint


def create_reader_key(cluster, prefix="/mx1"):
    """Return a read-only key that the first gateway accepts. The gateway follows symbolic links for it."""
    key = cluster.run_json_command("key", "create", "--read", prefix)
    wait_until(lambda: send_request(get_endpoint(cluster), key, "GET", "/")[0] == 200, "the gateway accepts the key")
    return key


def create_s3_client(cluster, site="primary", index=0, key=None, **config):
    key = key or get_admin_key(cluster)
    return boto3.session.Session().client(
        "s3",
        endpoint_url=get_endpoint(cluster, site, index),
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
        region_name="us-east-1",
        config=Config(
            **{
                "signature_version": "s3v4",
                "s3": {"addressing_style": "path"},
                "retries": {"total_max_attempts": 1},
                **config,
            }
        ),
    )


def run_client(cluster, program, *arguments, site="primary", key=None, timeout_s=120, cwd=None):
    """Run aws, s5cmd, rclone or python from CLIENT_DIRECTORY. rclone's remote is `store:`."""
    key = key or get_admin_key(cluster)
    endpoint = get_endpoint(cluster, site)
    with tempfile.TemporaryDirectory() as home:
        environment = {
            "PATH": f"{CLIENT_DIRECTORY}:/usr/bin:/bin",
            "HOME": home,
            "LANG": "C.UTF-8",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ACCESS_KEY_ID": key["access_key"],
            "AWS_SECRET_ACCESS_KEY": key["secret_key"],
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT_URL": endpoint,
            "S3_ENDPOINT_URL": endpoint,
            "RCLONE_CONFIG": os.devnull,
            "RCLONE_CONFIG_STORE_TYPE": "s3",
            "RCLONE_CONFIG_STORE_PROVIDER": "Other",
            "RCLONE_CONFIG_STORE_ENDPOINT": endpoint,
            "RCLONE_CONFIG_STORE_ACCESS_KEY_ID": key["access_key"],
            "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY": key["secret_key"],
            "PALDERA_ENDPOINT": endpoint,
            "PALDERA_ACCESS_KEY": key["access_key"],
            "PALDERA_SECRET_KEY": key["secret_key"],
            "PYTHONPATH": str(Path("python").resolve()),
        }
        command = [str(CLIENT_DIRECTORY / program), *map(str, arguments)]
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout_s, cwd=cwd)


def get_http_status(operation, **parameters):
    """Return the HTTP status of a boto3 operation."""
    try:
        return operation(**parameters)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


def sign_request(endpoint, key, method, path, parameters=None, headers=None):
    """Return the request target and the header fields of a request with Signature Version 4."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    fields = {"host": urllib.parse.urlsplit(endpoint).netloc, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
    fields = dict(sorted({**fields, "x-amz-date": timestamp, **(headers or {})}.items()))
    encoded_path = urllib.parse.quote(path, errors="surrogateescape")
    pairs = [
        [urllib.parse.quote(str(text), safe="", errors="surrogateescape") for text in pair]
        for pair in (parameters or {}).items()
    ]
    query = "&".join(f"{name}={value}" for name, value in sorted(pairs))
    names = ";".join(fields)
    field_lines = [f"{name}:{' '.join(value.split())}" for name, value in fields.items()]
    lines = [method, encoded_path, query, *field_lines, "", names, fields["x-amz-content-sha256"]]
    request_hash = hashlib.sha256("\n".join(lines).encode("latin-1")).hexdigest()
    signature = f"AWS4{key['secret_key']}".encode()
    for message in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"):
        signature = hmac.digest(signature, message.encode(), "sha256")
    claims = f"Credential={key['access_key']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
    return encoded_path + (f"?{query}" if query else ""), {**fields, "authorization": f"AWS4-HMAC-SHA256 {claims}"}


def open_response(endpoint, key, method, path, parameters=None, headers=None, body=None, timeout_s=60):
    target, fields = sign_request(endpoint, key, method, path, parameters, headers)
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(endpoint).netloc, timeout=timeout_s)
    connection.request(method, target, body=body, headers=fields)
    return connection.getresponse()


def send_request(*arguments, **options):
    """Return the status, the header fields in lower case and the body."""
    with contextlib.closing(open_response(*arguments, **options)) as response:
        return response.status, {name.lower(): value for name, value in response.getheaders()}, response.read()


def read_feed_messages(response, duration_s):
    """Yield the name and the data of each message of a feed until it ends or `duration_s` has passed."""
    deadline = time.monotonic() + duration_s
    name = ""
    for line in response:
        if line.startswith(b"event: "):
            name = line[7:].strip().decode()
        elif line.startswith(b"data: "):
            yield name, json.loads(line[6:])
        if time.monotonic() > deadline:
            return
