"""Measures paced ingest into one dataset, alone and beside each crowd of its readers, on a fresh local cluster.

The servers get half of the cores, the detector two, and the readers the others. The detector and the readers that are
not commands use this repository's C library (`make c-library`), also if PALDERA_BINARY names another release.
"""

from __future__ import annotations

import argparse
import contextlib
import ctypes
import math
import multiprocessing
import os
import random
import re
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.synchronize import Semaphore
from pathlib import Path
from typing import Callable

from benchmark import Figures, print_figures
from local_cluster import PALDERA, REPOSITORY, LocalCluster, make_environment, open_temporary_cluster

LIBRARY_PATH = REPOSITORY / "build/release/lib/libpaldera.so"
CLUSTER_OPTIONS = {"--sites": "1", "--flash-size": "256MiB", "--failure-timeout": "500ms"}
FILE_COUNT = 100_000
FILES_PER_S = 125
FRAME_COUNT = 1000  # For each load. The library queues this many events for a follower.
MAX_WRITE_COUNT = 256  # In progress at once.
READER_PROCESS_COUNT = 4  # For the loads that use the library.
START_TIMEOUT_S = 60
DETECTOR_CORE_COUNT = 2
MIN_CORE_COUNT = 6


class Client:
    """A client of the C library. A failed call raises OSError."""

    def __init__(self, config: Path) -> None:
        self.library = ctypes.CDLL(str(LIBRARY_PATH))
        self.library.paldera_get_error_message.restype = ctypes.c_char_p
        self.handle = self.create_handle("connect", bytes(config))

    def call_function(self, name: str, *arguments: object) -> None:
        if getattr(self.library, f"paldera_{name}")(*arguments) != 0:
            raise OSError(f"paldera_{name}: {self.library.paldera_get_error_message().decode()}")

    def create_handle(self, name: str, *arguments: object) -> ctypes.c_void_p:
        handle = ctypes.c_void_p()
        self.call_function(name, *arguments, ctypes.byref(handle))
        return handle

    def write_file(self, path: str, content: bytes) -> None:
        writer = self.create_handle("create_file", self.handle, path.encode())
        self.call_function("write_at", writer, ctypes.c_uint64(0), content, ctypes.c_size_t(len(content)))
        self.call_function("close_writer", writer)

    def read_file(self, path: str, max_bytes: int) -> bytes:
        reader = self.create_handle("open_file", self.handle, path.encode())
        buffer, size = ctypes.create_string_buffer(max_bytes), ctypes.c_size_t()
        try:
            if max_bytes > 0:
                arguments = (ctypes.c_uint64(0), buffer, ctypes.c_size_t(max_bytes), ctypes.byref(size))
                self.call_function("read_at", reader, *arguments)
        finally:
            self.library.paldera_close_reader(reader)
        return buffer.raw[: size.value]


@dataclass(frozen=True)
class Write:
    path: str
    content: bytes
    due_time: float
    end_time: float
    has_failed: bool


@dataclass(frozen=True)
class Readers:
    """Starts readers of `dataset` on `cores`. `cleanups` kills them."""

    config: Path
    dataset: str
    next_sequence: int
    cores: list[int]
    cleanups: contextlib.ExitStack

    def start_commands(self, command_name: str, process_count: int) -> Callable[[], int]:
        """Return a function that counts the failed processes. All start together, once they have been forked."""
        gate_output, gate_input = os.pipe()
        command = ["taskset", "-c", ",".join(map(str, self.cores)), "sh", "-c", 'read line; exec "$@"', "sh"]
        command += [str(PALDERA), "--config", str(self.config), command_name, self.dataset]
        processes = []
        for _ in range(process_count):
            process = subprocess.Popen(command, stdin=gate_output, stdout=subprocess.DEVNULL, env=make_environment({}))
            self.cleanups.callback(process.wait)
            processes.append(process)
        for process in processes:
            self.cleanups.callback(process.kill)
        os.close(gate_output)
        os.close(gate_input)
        return lambda: sum(bool(process.poll()) for process in processes)

    def start_library_clients(self, run_client: ClientFunction, reader_count: int) -> Callable[[], int]:
        """Return a function that counts the failed processes."""
        context = multiprocessing.get_context("spawn")
        started = context.Semaphore(0)
        arguments = (self.config, self.dataset, self.next_sequence, reader_count // READER_PROCESS_COUNT, started)
        processes = [
            context.Process(target=run_on_cores, args=(self.cores, run_client, *arguments))
            for _ in range(READER_PROCESS_COUNT)
        ]
        for process in processes:
            process.start()
            self.cleanups.callback(process.join)
            self.cleanups.callback(process.kill)
        if not all(started.acquire(timeout=START_TIMEOUT_S) for _ in processes):
            raise TimeoutError(f"the readers did not start within {START_TIMEOUT_S} s")
        return lambda: sum(bool(process.exitcode) for process in processes)


ClientFunction = Callable[[Path, str, int, int, Semaphore], None]


def run_on_cores(cores: list[int], function: Callable[..., None], *arguments: object) -> None:
    os.sched_setaffinity(0, cores)
    function(*arguments)


def follow_live(config: Path, dataset: str, next_sequence: int, reader_count: int, started: Semaphore) -> None:
    """The library fetches each follower's events by itself, until its queue is full."""
    client = Client(config)
    for _ in range(reader_count):
        client.create_handle("resume_dataset", client.handle, dataset.encode(), f"{next_sequence - 1}-0".encode())
    started.release()
    threading.Event().wait()


def open_files(config: Path, dataset: str, _next_sequence: int, reader_count: int, started: Semaphore) -> None:
    """Open one file repeatedly, in a thread for each reader."""
    client = Client(config)
    barrier = threading.Barrier(reader_count, started.release)

    def run_reader() -> None:
        barrier.wait()
        try:
            while True:
                client.read_file(f"{dataset}/first", 0)
        finally:
            os._exit(1)

    for _ in range(reader_count):
        threading.Thread(target=run_reader).start()


LOADS: dict[str, Callable[[Readers], Callable[[], int]]] = {
    "none": lambda readers: lambda: 0,
    "listings": lambda readers: readers.start_commands("ls", 300),
    "replay": lambda readers: readers.start_commands("follow", 1000),
    "followers": lambda readers: readers.start_library_clients(follow_live, 10_000),
    "opens": lambda readers: readers.start_library_clients(open_files, 4800),
}


def write_frames(client: Client, path_prefix: str, frame_count: int, end_load: Callable[[], None]) -> list[Write]:
    """Write files of 2 to 64 kB on an open-loop schedule, and call `end_load` when the last one is due."""

    def write_frame(path: str, due_time: float) -> Write:
        content = os.urandom(int(2000 * 32 ** random.random()))
        try:
            client.write_file(path, content)
        except OSError:
            return Write(path, content, due_time, time.monotonic(), True)
        return Write(path, content, due_time, time.monotonic(), False)

    start_time, futures = time.monotonic(), []
    with ThreadPoolExecutor(MAX_WRITE_COUNT) as pool:
        for index in range(frame_count):
            due_time = start_time + index / FILES_PER_S
            time.sleep(max(0, due_time - time.monotonic()))
            futures.append(pool.submit(write_frame, f"{path_prefix}-{index:06}", due_time))
        end_load()
    return [future.result() for future in futures]


def compute_longest_stall_s(writes: list[Write]) -> float:
    """Return the longest time in which a file was due and no write ended."""
    writes = sorted(writes, key=lambda write: write.end_time)
    earliest_due_time, longest_s = math.inf, 0.0
    for index in reversed(range(len(writes))):
        earliest_due_time = min(earliest_due_time, writes[index].due_time)
        start_time = max(earliest_due_time, writes[index - 1].end_time if index else 0)
        longest_s = max(longest_s, writes[index].end_time - start_time)
    return longest_s


def create_client_config(cluster: LocalCluster, *grants: str) -> Path:
    key = cluster.run_json_command("key", "create", *grants)
    text = re.sub(r"(?m)^(access|secret)_key.*\n", "", cluster.get_client_config().read_text())
    path = cluster.directory / f"{key['access_key']}.toml"
    path.touch(0o600)
    path.write_text(f'{text}access_key = "{key["access_key"]}"\nsecret_key = "{key["secret_key"]}"\n')
    return path


def get_shard_leaders(cluster: LocalCluster) -> set[tuple[int, str]]:
    return {(shard["shard"], shard["leader"]) for shard in cluster.run_json_lines_command("admin", "shards")}


class Experiment:
    """One dataset of FILE_COUNT files, and the detector that adds to it."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        cluster.run_command("bench", "fill", "readers", "--files", FILE_COUNT, "--datasets", 1)
        self.dataset = "/"
        for _ in range(3):
            self.dataset = cluster.run_json_lines_command("ls", self.dataset)[0]["path"]
        self.reader_config = create_client_config(cluster, "--read", "/")
        cores = sorted(os.sched_getaffinity(0))
        server_core_count = len(cores) // 2
        for server in cluster.get_servers():
            for thread in Path(f"/proc/{server.pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), cores[:server_core_count])
        self.reader_cores = cores[server_core_count:-DETECTOR_CORE_COUNT]
        os.sched_setaffinity(0, cores[-DETECTOR_CORE_COUNT:])
        self.detector = Client(create_client_config(cluster, "--read", "/", "--write", "/"))
        self.detector.write_file(f"{self.dataset}/first", b"first")
        write_frames(self.detector, f"{self.dataset}/warm-up", FILES_PER_S, lambda: None)

    def measure_load(self, load_name: str) -> Figures:
        marker_path = f"{self.dataset}/{load_name}-start"
        self.detector.write_file(marker_path, b"start")
        next_sequence = self.cluster.run_json_command("stat", marker_path)["sequence"] + 1
        start_leaders = get_shard_leaders(self.cluster)
        failure_counts = []
        with contextlib.ExitStack() as cleanups:
            readers = Readers(self.reader_config, self.dataset, next_sequence, self.reader_cores, cleanups)
            count_failed_readers = LOADS[load_name](readers)

            def end_load() -> None:
                time.sleep(0.1)  # Killing the readers takes the detector's core, so the last writes end first.
                failure_counts.append(count_failed_readers())
                cleanups.close()

            writes = write_frames(self.detector, f"{self.dataset}/{load_name}", FRAME_COUNT, end_load)
        for write in writes:
            if not write.has_failed and self.detector.read_file(write.path, len(write.content) + 1) != write.content:
                raise RuntimeError(f"{write.path} does not have the {len(write.content)} bytes that were written")
        latencies_s = sorted(write.end_time - write.due_time for write in writes)
        return {
            "failed_writes": sum(write.has_failed for write in writes),
            "failed_readers": failure_counts[0],
            "changed_leaders": len(get_shard_leaders(self.cluster) - start_leaders),
            "longest_stall_ms": compute_longest_stall_s(writes) * 1000,
            "close_p50_ms": latencies_s[len(writes) // 2] * 1000,
            "close_p99_ms": latencies_s[len(writes) * 99 // 100] * 1000,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--load", action="append", choices=LOADS, help="may be repeated (default: all)")
    parser.add_argument("--memory-directory", default="/dev/shm", help="on tmpfs (default: /dev/shm)")
    arguments, cluster_options = parser.parse_known_args()
    if len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        parser.error(f"at least {MIN_CORE_COUNT} cores are required")
    tempfile.tempdir = arguments.memory_directory
    with open_temporary_cluster(CLUSTER_OPTIONS, cluster_options) as cluster:
        cluster.stop_cluster()
        cluster.set_io_loop_count("primary", 1)  # Gives the metadata its own thread, as on a production server.
        cluster.start_cluster()
        experiment = Experiment(cluster)
        for load_name in dict.fromkeys(arguments.load or LOADS):
            print_figures(load_name, [experiment.measure_load(load_name)])


if __name__ == "__main__":
    main()
