"""Provokes the cases of the error table through every interface."""

from __future__ import annotations

import contextlib
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from cell_damage import overwrite_stored_bytes
from local_cluster import kill_servers

from .history import COMMAND_LINE, MOUNT, NORTH, PRIMARY, SITES, WAN, Fault, History, get_time
from .protection import wait_until_protected
from .recorder import Recorder

BEAMLINE = "/probe"
DATASET = f"{BEAMLINE}/proposal/scan"
STORED_PATH = f"{DATASET}/stored"
ABSENT_PATH = f"{DATASET}/absent"
DAMAGED_PATH = f"{DATASET}/damaged"
DAMAGED_CONTENT = random.Random(0).randbytes(20_000)
FILLER_BYTES = 48 << 20
# A gateway or a mount may use up the grant that it holds before it learns of a refusal.
WRITES_BEFORE_REFUSAL = 20
OPEN_FILE_SIZES = (6_000_000, 6_000_001) * 2
OPEN_FILE_READER_COUNT = 4


@contextlib.contextmanager
def record_outage(history: History, description: str, *outages: str) -> Iterator[None]:
    fault = Fault(description, list(outages), get_time())
    history.faults.append(fault)
    yield
    fault.end_time = get_time()


def probe_read(recorder: Recorder, expected_error: str, site: str, path: str) -> None:
    for interface in recorder.transfer_interfaces:
        operation = recorder.record_get(interface, site, path)
        operation.kind, operation.expected_error = "probe", expected_error


def probe_write(recorder: Recorder, expected_error: str, site: str, path: str) -> None:
    for interface in recorder.transfer_interfaces:
        recorder.record_put(interface, path, b"probe", kind="probe", site=site, expected_error=expected_error)


def probe_healthy_sites(recorder: Recorder) -> None:
    """The cases that need no fault. This stores the files that the other probes rely on."""
    recorder.record_put(COMMAND_LINE, STORED_PATH, bytes(70_001))
    recorder.record_put(COMMAND_LINE, DAMAGED_PATH, DAMAGED_CONTENT)
    recorder.record_command("audit", PRIMARY, DATASET, "wait", DATASET, "--remote-safe")
    for site in SITES:
        probe_read(recorder, "not_found", site, ABSENT_PATH)
    probe_write(recorder, "other_bytes", PRIMARY, STORED_PATH)
    probe_write(recorder, "write_at_north", NORTH, ABSENT_PATH)
    grants = ("--read", f"{DATASET}2", "--write", f"{DATASET}2", "--expires-in", "1h")
    key = recorder.cluster.run_json_command("key", "create", *grants)
    with recorder.open_new_clients(PRIMARY, key=key) as restricted:
        probe_read(restricted, "outside_grant", PRIMARY, STORED_PATH)
        probe_write(restricted, "outside_grant", PRIMARY, ABSENT_PATH)


def read_open_files(recorder: Recorder) -> None:
    """Read files on their writer's mount during the write, which the load does only rarely."""

    def read_during_write(path: str) -> None:
        while not write.done():
            recorder.record_get(MOUNT, PRIMARY, path)

    for index, size in enumerate(OPEN_FILE_SIZES if MOUNT in recorder.interfaces else ()):
        path = f"{DATASET}/open{index}"
        with ThreadPoolExecutor(1 + OPEN_FILE_READER_COUNT) as executor:
            write = executor.submit(recorder.record_put, MOUNT, path, os.urandom(size))
            list(executor.map(read_during_write, [path] * OPEN_FILE_READER_COUNT))
            write.result()


def probe_full_backlog(recorder: Recorder) -> None:
    for interface in recorder.transfer_interfaces:
        for index in range(WRITES_BEFORE_REFUSAL):
            operation = recorder.record_put(interface, f"{DATASET}/refused-{interface}-{index}", b"probe")
            if operation.exit_status != 0:
                break
            time.sleep(0.5)
        operation.expected_error = "full"


def probe_stopped_replication(recorder: Recorder) -> None:
    """With 13 of its 16 servers, North answers reads but cannot store a file, so the backlog fills."""
    cluster = recorder.cluster
    with record_outage(recorder.history, "kill three servers of north", NORTH):
        kill_servers(cluster.get_servers(NORTH)[-3:])
        filler = os.urandom(FILLER_BYTES)
        for index in itertools.count():
            if recorder.record_put(COMMAND_LINE, f"{DATASET}/filler{index}", filler).exit_status != 0:
                break
        probe_read(recorder, "not_replicated", NORTH, f"{DATASET}/filler0")
        probe_full_backlog(recorder)
        with record_outage(recorder.history, "cut the WAN", WAN):
            cluster.cut_wan()
            probe_read(recorder, "primary_unreachable", NORTH, ABSENT_PATH)
            cluster.heal_wan()
        cluster.start_cluster()
        wait_until_protected(cluster)
        cluster.wait_for_status(lambda status: status["backlog_event_count"] == 0, "North has cleared the backlog")


def probe_damaged_file(recorder: Recorder) -> None:
    """Damage the cell of a file in each of its ten data chunks at North. The cluster is of no use afterwards."""
    with record_outage(recorder.history, "damage ten cells of one file", NORTH):
        offsets = range(100, len(DAMAGED_CONTENT), len(DAMAGED_CONTENT) // 10)
        overwrite_stored_bytes(recorder.cluster, DAMAGED_CONTENT, offsets, NORTH)
        with recorder.open_new_clients(NORTH) as uncached:
            probe_read(uncached, "damaged", NORTH, DAMAGED_PATH)
