"""A paused server applies S3 requests whose clients have gone, and destroys files that were saved meanwhile.

A PutObject in a staging dataset and a DeleteObject in an ordinary one go to a paused server and time out, and their
connections are closed. Each is repeated with success at another gateway, and new bytes are then saved under both names.
The server resumes. With --control it gets no request.
"""

import contextlib
import signal
import time

import botocore.exceptions

from partition_scenarios import get_cluster_options, make_s3_client, open_cluster
from site_checks import wait_until_protected
from verdict import IS_CONTROL, require_promise

STAGED = {"Bucket": "tomo", "Key": "p1/staging/result"}
ORDINARY = {"Bucket": "tomo", "Key": "p1/scan/result"}


def test_paused_gateway_applies_abandoned_request():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        cluster.run_command("stage", "/tomo/p1/staging")
        *others, paused = cluster.get_servers()
        client, paused_client = make_s3_client(cluster, others[0]), make_s3_client(cluster, paused, timeout_s=5)
        paused_client.put_object(**ORDINARY, Body=b"first version")
        wait_until_protected(cluster)

        # Without "Expect: 100-continue", as most clients send a small object.
        paused_client.meta.events.register("before-sign.s3", lambda request, **_: request.headers.__delitem__("Expect"))
        requests = (lambda c: c.put_object(**STAGED, Body=b"first version"), lambda c: c.delete_object(**ORDINARY))
        paused.send_signal(signal.SIGSTOP)
        try:
            for send_request in requests:
                with contextlib.suppress(botocore.exceptions.ReadTimeoutError):
                    if not IS_CONTROL:
                        send_request(paused_client)
                        raise RuntimeError(f"{paused.name} has answered")
                send_request(client)
            paused_client.close()
            for name in (STAGED, ORDINARY):
                client.put_object(**name, Body=b"second version")
            time.sleep(5)
        finally:
            paused.send_signal(signal.SIGCONT)
        time.sleep(12)
        outcomes = {}
        for path in (f"/tomo/{name['Key']}" for name in (STAGED, ORDINARY)):
            result = cluster.run_command("get", path, "-", expected_status=None)
            outcomes[path] = result.stdout if result.returncode == 0 else f"exit status {result.returncode}"
        require_promise(set(outcomes.values()) == {b"second version"}, "both have b'second version'", str(outcomes))
