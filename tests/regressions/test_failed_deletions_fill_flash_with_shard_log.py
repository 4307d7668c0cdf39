"""A stream of DeleteFile mutations with long paths fills flash with a shard's log, and the site does not recover.

It is a race between the log and its trimming, so the requests continue until the shard has had no leader for 25 s,
for at most 110 s.
"""

import contextlib
import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from guard_scenarios import create_key, open_cluster
from local_cluster import run_paldera
from native_client import NativeClient, RpcError, encode_message
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/scan1"
MISSING_PATH = DATASET + ("/x" if IS_CONTROL else ("/" + "x" * 250) * 16)
CONNECTION_COUNT = 2
MUTATIONS_PER_REQUEST = 2000
MAX_SENDING_DURATION_S = 10 if IS_CONTROL else 110


def send_deletions(cluster, key):
    client = NativeClient(cluster, key)
    mutation = encode_message(
        "Mutation", {"client_id": client.client_id, "dataset_path": DATASET, "delete_file": {"path": MISSING_PATH}}
    )
    deadline = time.monotonic() + MAX_SENDING_DURATION_S
    while time.monotonic() < deadline:
        mutations = [
            mutation + encode_message("Mutation", {"request_serial": next(client.request_serials)})
            for _ in range(MUTATIONS_PER_REQUEST)
        ]
        try:
            client.call_leader(DATASET, "Mutate", {"mutations": mutations}, retry_duration_s=25)
        except (RpcError, OSError) as error:
            print(f"after {MAX_SENDING_DURATION_S - deadline + time.monotonic():.0f} s: {error}")
            return


def try_upload(cluster, path):
    try:
        upload = cluster.run_command("put", "-", path, stdin=b"frame", expected_status=None, timeout_s=20)
        return upload.returncode == 0, f"exit status {upload.returncode} {upload.stderr.decode().strip()}"
    except subprocess.TimeoutExpired:
        return False, "no result after 20 s"


def test_failed_deletions_fill_flash_with_shard_log():
    with open_cluster("--sites=1", "--flash-size=32MiB") as cluster:
        cluster.run_command("mkdir", "-p", DATASET, "/other/p2")
        key = create_key(cluster, "--delete", "/bl/p1")
        client = NativeClient(cluster, key)
        shard_id = client.get_shard_id(DATASET)
        other_dataset = next(
            path for index in itertools.count() if client.get_shard_id(path := f"/other/p2/scan{index}") == shard_id
        )
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            for future in [executor.submit(send_deletions, cluster, key) for _ in range(CONNECTION_COUNT)]:
                future.result()
        time.sleep(10)
        holds, outcome = try_upload(cluster, f"{other_dataset}/frame")
        print(cluster.run_command("status", expected_status=None).stdout.decode())
        if not holds:
            print(
                *sorted(
                    {line[28:200] for server in cluster.get_servers() for line in server.read_log().splitlines()[-1:]}
                ),
                sep="\n",
            )
            cluster.stop_cluster()
            with contextlib.suppress(subprocess.TimeoutExpired):
                run_paldera("cluster", "up", cluster.directory, expected_status=None, timeout_s=20)
            time.sleep(15)
            outcome += f"; after a restart of the site: {try_upload(cluster, f'{other_dataset}/frame')[1]}"
            print(cluster.run_command("status", expected_status=None).stdout.decode())
        require_promise(holds, "10 s after the last request, `put` in another beamline succeeds", outcome)
