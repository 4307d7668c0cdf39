"""Segments that are released with a length that is 1 too large never drain, until other beamlines cannot write."""

import itertools
import os
import subprocess
import time

from guard_scenarios import create_key, open_cluster
from native_client import NativeClient, RpcError
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/scan1"


def write_segment(client, row, name):
    chunk_size = client.settings["chunk_size_bytes"]
    cell_size = row.length // client.data_count
    location = client.open_segment(DATASET, minimum_length=cell_size, requested_length=chunk_size)
    extents = []
    while (length := location["segment"].get("length", 0)) + cell_size < chunk_size:
        if length + cell_size > location["capability"].get("end_offset", 0):
            request = {"capability": location["capability"], "requested_length": chunk_size}
            location["capability"] = client.call_leader(DATASET, "ExtendSegment", request, retry_duration_s=0)[
                "capability"
            ]
            continue
        extent = client.append_row(location, row)
        write = {
            "path": f"{DATASET}/{name}_{length}",
            "extents": [extent],
            "size": row.length,
            "checksum": extent["data_checksum"],
        }
        client.apply_mutation(DATASET, write_file={**write, "publishes": True})
        extents.append(extent)
    client.release_segment(DATASET, location, length + (0 if IS_CONTROL else 1))
    return len(extents) * row.length


def test_wrong_segment_length_fills_flash_for_all_beamlines():
    with open_cluster("--sites=1", "--flash-size=32MiB") as cluster:
        cluster.run_command("mkdir", "-p", DATASET, "/other/p2")
        client = NativeClient(cluster, create_key(cluster, "--write", "/bl/p1"))
        row = client.prepare_row(os.urandom(client.settings["chunk_size_bytes"] // 4 * client.data_count))
        written_bytes, deadline = 0, time.monotonic() + 70
        for index in itertools.count():
            if time.monotonic() > deadline or written_bytes > 64 * 2**20 * len(client.addresses):
                break
            try:
                written_bytes += write_segment(client, row, index)
            except RpcError:
                time.sleep(0.1)
        time.sleep(30)
        start_time = time.monotonic()
        try:
            upload = cluster.run_command(
                "put", "-", "/other/p2/scan1/frame", stdin=os.urandom(30_000_000), expected_status=None, timeout_s=60
            )
            holds, outcome = upload.returncode == 0, f"exits with {upload.returncode} {upload.stderr.decode().strip()}"
        except subprocess.TimeoutExpired:
            holds, outcome = False, "has not returned"
        duration_s = time.monotonic() - start_time
        print(cluster.run_command("status").stdout.decode())
        undrained_bytes = cluster.get_status()["undrained_bytes"]
        require_promise(
            holds and undrained_bytes <= 30_000_000,
            "30 s after the last write of p1, its bytes have drained, and `put` of 30 MB in another beamline succeeds",
            (
                f"{undrained_bytes} bytes undrained after p1 wrote {written_bytes}; `put` {outcome} after"
                f" {duration_s:.1f} s"
            ),
        )
