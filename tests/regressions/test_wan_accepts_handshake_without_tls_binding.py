"""A WAN listener of a new cluster accepts a handshake that is not bound to the TLS session."""

import hmac
import os
import re
import socket
import ssl

from guard_scenarios import create_key, open_cluster
from native_client import PROGRAM_FORMAT_VERSION, Connection, decode_message, encode_message
from verdict import IS_CONTROL, require_promise

UNAUTHENTICATED_CODE = 10


def test_wan_accepts_handshake_without_tls_binding():
    with open_cluster("--flash-size=32MiB") as cluster:
        key = create_key(cluster, "--read", "/bl")
        host, port = re.search(r'wan_addresses = \["([^"]+):(\d+)"', cluster.get_site_config().read_text()).groups()
        context = ssl.create_default_context(cafile=cluster.directory / "secrets/ca.crt")
        connection = Connection.__new__(Connection)
        connection.socket = context.wrap_socket(
            socket.create_connection((host, int(port)), timeout=30), server_hostname=host
        )
        connection.reader = connection.socket.makefile("rb")
        greeting = decode_message("ServerGreeting", connection.receive_frame()[0])
        nonce = os.urandom(32 if IS_CONTROL else 16)
        text = f"client:{greeting['server_id']}:32:".encode() + greeting["nonce"] + nonce
        signature = hmac.digest(key["secret_key"].encode(), text, "sha256")
        proof = {"protocol_version": 1, "access_key": key["access_key"], "nonce": nonce, "signature": signature}
        connection.send_frame(encode_message("ClientProof", proof | {"program_format_version": PROGRAM_FORMAT_VERSION}))
        code = decode_message("ServerProof", connection.receive_frame()[0]).get("status", {}).get("code", 0)
        require_promise(
            code == UNAUTHENTICATED_CODE, "a signature without the channel binding is refused", f"error code {code}"
        )
