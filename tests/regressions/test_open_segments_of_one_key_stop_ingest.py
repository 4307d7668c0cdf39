"""A key opens segments and keeps them open. Their empty chunks take every chunk slot of the flash devices.

No other writer then gets a segment, although flash is empty. The control releases each segment at once.
"""

import contextlib
import multiprocessing
import time

from guard_scenarios import create_key, open_cluster
from native_client import NativeClient, RpcError
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan1"
OTHER_DATASET = "/mx2/p2/scan1"
PROCESS_COUNT = 4
LOAD_DURATION_S = 20
RENEWAL_INTERVAL_S = 1  # A segment is sealed after 5 s without a grant.


def hold_open_segments(cluster, key):
    client = NativeClient(cluster, key)
    capabilities = []
    while True:
        renewal_time = time.monotonic() + RENEWAL_INTERVAL_S
        while time.monotonic() < renewal_time:
            serial = next(client.request_serials)
            request = {"dataset_path": DATASET, "client_id": client.client_id, "request_serial": serial}
            with contextlib.suppress(RpcError):
                location = client.call_leader(DATASET, "OpenSegment", request, 0.2, timeout_s=0.5)["location"]
                if IS_CONTROL:
                    client.release_segment(DATASET, {**location, "request_serial": serial}, 0, seals=False)
                else:
                    capabilities.append(location["capability"])
        for capability in capabilities:
            with contextlib.suppress(RpcError):
                client.call_leader(DATASET, "ExtendSegment", {"capability": capability, "requested_length": 1})


def test_open_segments_of_one_key_stop_ingest():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", DATASET)
        cluster.run_command("mkdir", "-p", OTHER_DATASET)
        other_client = NativeClient(cluster, create_key(cluster, "--write", OTHER_DATASET))
        arguments = (cluster, create_key(cluster, "--write", DATASET))
        failure = None
        with contextlib.ExitStack() as stack:
            for _ in range(PROCESS_COUNT):
                process = multiprocessing.Process(target=hold_open_segments, args=arguments)
                process.start()
                stack.callback(process.join)
                stack.callback(process.kill)
            deadline = time.monotonic() + LOAD_DURATION_S
            while failure is None and time.monotonic() < deadline:
                time.sleep(1)
                try:
                    other_client.release_segment(OTHER_DATASET, other_client.open_segment(OTHER_DATASET), 0)
                except RpcError as error:
                    failure = error
        require_promise(failure is None, "another beamline's writer gets a segment within 15 s", failure)
