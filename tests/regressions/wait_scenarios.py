"""Waits for remote safety that are in progress while the test changes the namespace."""

import subprocess
import time

from history_scenarios import create_s3_client


def start_waits(cluster, path):
    """Start a wait of the command line and one of S3. The returned function gives the success of each."""
    command = cluster.start_command("wait", "--remote-safe", "--timeout", 300, path, stderr=subprocess.DEVNULL)
    query = {"paldera-remote-safe": "", "awaited-events": "", "timeout-ms": 300_000}
    response = create_s3_client(cluster).start_request("GET", path, query).getresponse()
    assert any(line == b"event: awaited\n" for line in response), f"path={path} has no pending event"
    time.sleep(2)  # The command does not report its first query.
    return lambda: {"command": command.wait() == 0, "s3": b'"remote_safe"' in response.read()}
