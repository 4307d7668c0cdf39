"""Measures the latency of paced ingest, first alone and then beside one load, on a fresh local cluster for each load.

The servers, the detector and the load have separate cores. Latency counts from the time that a file was due, and every
file is read back. Other options are passed to `paldera cluster up`. The full size needs 32 cores and 40 GiB of memory.

readers: bulk reads of 2 MiB files in a closed loop.
spinners: a control without I/O, in which one busy process for each server shares the servers' cores.
rebuild: all devices of one server fail. With a small --flash-size, the rebuild reads disks.
deletion: `paldera rm -r` of four datasets of small files.
purge: `paldera admin purge` of those datasets.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import math
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterator

from benchmark import Figures, get_history_path, open_site, prefault_memory, print_figures, rebuild_server, write_files
from local_cluster import LocalCluster

FILE_BYTES = 640 << 10
WARM_UP_S = 2
ALONE_S = 4
DETECTOR_CORE_COUNT = 3
READER_PROCESS_COUNT = 4
DELETED_DATASET_COUNT = 4
# New segments and logs replace those of the failed devices in this time.
FAILOVER_S = 1


@dataclass(frozen=True)
class Experiment:
    cluster: LocalCluster
    options: argparse.Namespace
    server_cores: list[int]

    def store_large_files(self) -> None:
        write_files(self.cluster, "--max-bytes", int(self.options.stored_gb * 1e9))
        self.cluster.wait_until_drained()

    def store_small_files(self) -> list[str]:
        """Return their datasets."""
        sizes = ("--files", self.options.deleted_files, "--datasets", DELETED_DATASET_COUNT)
        self.cluster.run_command("bench", "fill", "deleted", *sizes)
        paths = ["/"]
        for _ in range(3):
            paths = [entry["path"] for path in paths for entry in self.cluster.run_json_lines_command("ls", path)]
        return paths

    def run_for_each_path(self, paths: list[str], *command: str) -> Figures:
        start_time = time.monotonic()
        with ThreadPoolExecutor(len(paths)) as pool:
            list(pool.map(lambda path: self.cluster.run_command(*command, path), paths))
        return {"files_per_s": self.options.deleted_files / (time.monotonic() - start_time)}


# Runs a load until it is complete or the Unix time in its argument has passed.
Load = Callable[[float], Figures]


@contextlib.contextmanager
def use_cores(cores: list[int]) -> Iterator[None]:
    """The processes that this thread starts inherit `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def prepare_readers(experiment: Experiment) -> Load:
    experiment.store_large_files()
    cluster = experiment.cluster
    options = ("--readers", experiment.options.readers // READER_PROCESS_COUNT, "--threads", 3)

    def read_until(end_time: float) -> float:
        """Return the mean rate of the passes that ended in time, or else that of the first."""
        rates: list[float] = []
        while time.time() < end_time:
            report = cluster.run_json_command("bench", "read", get_history_path(cluster), *options)
            if time.time() < end_time or not rates:
                rates.append(report["read_gb_per_s"])
        return len(rates) / sum(1 / rate for rate in rates)

    def run_load(end_time: float) -> Figures:
        with ThreadPoolExecutor(READER_PROCESS_COUNT) as pool:
            return {"read_gb_per_s": sum(pool.map(read_until, [end_time] * READER_PROCESS_COUNT))}

    return run_load


def prepare_spinners(experiment: Experiment) -> Load:
    def run_load(end_time: float) -> Figures:
        with contextlib.ExitStack() as cleanups, use_cores(experiment.server_cores):
            for _ in experiment.cluster.get_servers():
                # The kernel divides a core between sessions first, and each server has its own.
                process = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
                cleanups.callback(process.wait)
                cleanups.callback(process.kill)
            time.sleep(end_time - time.time())
        return {}

    return run_load


def prepare_rebuild(experiment: Experiment) -> Load:
    experiment.store_large_files()
    return lambda _end_time: {"rebuild_s": rebuild_server(experiment.cluster, -1)}


def prepare_deletion(experiment: Experiment) -> Load:
    datasets = experiment.store_small_files()
    return lambda _end_time: experiment.run_for_each_path(datasets, "rm", "-r")


def prepare_purge(experiment: Experiment) -> Load:
    datasets = experiment.store_small_files()
    experiment.run_for_each_path(datasets, "rm", "-r")
    return lambda _end_time: experiment.run_for_each_path(datasets, "admin", "purge", "--yes")


LOADS = {
    "readers": prepare_readers,
    "spinners": prepare_spinners,
    "rebuild": prepare_rebuild,
    "deletion": prepare_deletion,
    "purge": prepare_purge,
}


def read_latencies(history_path: Path) -> list[tuple[float, float]]:
    """Return the Unix time at which each write was due, and its latency in ms."""
    operations = map(json.loads, history_path.read_text().splitlines())
    writes = [operation for operation in operations if operation.get("kind") == "write"]
    if errors := [write["error"] for write in writes if "error" in write]:
        raise RuntimeError(f"{len(errors)} writes failed, the first with {errors[0]}")
    return [(write["due_ns"] / 1e9, (write["end_ns"] - write["due_ns"]) / 1e6) for write in writes]


def summarize_interval(name: str, latencies: list[tuple[float, float]], start_time: float, end_time: float) -> Figures:
    values = sorted(latency for due_time, latency in latencies if start_time <= due_time < end_time) or [math.nan]
    return {f"{name}_p50_ms": values[len(values) // 2], f"{name}_p99_ms": values[len(values) * 99 // 100]}


def read_scheduler_seconds(cluster: LocalCluster) -> tuple[float, float]:
    """Return the time for which the servers' threads have run, and that for which they have waited for a core."""
    paths = [path for server in cluster.get_servers() for path in Path(f"/proc/{server.pid}/task").glob("*/schedstat")]
    rows = [path.read_text().split() for path in paths]
    return sum(int(row[0]) for row in rows) / 1e9, sum(int(row[1]) for row in rows) / 1e9


def measure_load(load_name: str, options: argparse.Namespace, cluster_options: list[str]) -> Figures:
    cores = sorted(os.sched_getaffinity(0))
    server_cores = cores[: options.server_cores]
    with open_site(0, "--failure-timeout", "500ms", *cluster_options) as cluster:
        cluster.stop_cluster()
        cluster.set_io_loop_count("primary", options.io_loops)
        with use_cores(server_cores):
            cluster.start_cluster()
        cluster.wait_until_settled()
        run_load = LOADS[load_name](Experiment(cluster, options, server_cores))
        history_path = cluster.directory / "detector.jsonl"
        duration_s = WARM_UP_S + ALONE_S + options.load_seconds
        byte_rate = options.files_per_s * FILE_BYTES
        prefault_memory(int(options.prefault_factor * byte_rate * duration_s))
        schedule = ("--file-size", FILE_BYTES, "--rate", f"{byte_rate}B/s", "--duration", f"{duration_s}s")
        writers = ("--writers", 224, "--threads", 2, "--hot-share", 0.3)
        with use_cores(cores[-DETECTOR_CORE_COUNT:]):
            detector = cluster.start_command("bench", "ingest", *schedule, *writers, "--defer-read", history_path)
        time.sleep(WARM_UP_S + ALONE_S)
        start_seconds, start_time = read_scheduler_seconds(cluster), time.time()
        with use_cores(cores[options.server_cores : -DETECTOR_CORE_COUNT]):
            figures = run_load(start_time + options.load_seconds)
        end_seconds, end_time = read_scheduler_seconds(cluster), time.time()
        detector.communicate()
        if detector.returncode != 0:
            raise RuntimeError(f"the detector exited with status {detector.returncode}")
        latencies = read_latencies(history_path)
        cluster.run_command("bench", "read", history_path)
    figures |= summarize_interval("alone", latencies, start_time - ALONE_S, start_time)
    figures |= summarize_interval("loaded", latencies, start_time, end_time)
    if load_name == "rebuild":
        figures |= summarize_interval("after_failover", latencies, start_time + FAILOVER_S, end_time)
    figures["running_threads"] = (end_seconds[0] - start_seconds[0]) / (end_time - start_time)
    figures["waiting_threads"] = (end_seconds[1] - start_seconds[1]) / (end_time - start_time)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, allow_abbrev=False, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--load", action="append", choices=LOADS, help="may be repeated (default: all)")
    parser.add_argument("--server-cores", type=int, default=16, help="for all servers together (default: 16)")
    parser.add_argument("--io-loops", type=int, default=0, help="of each server (default: 0)")
    parser.add_argument("--files-per-s", type=int, default=400, help="of 640 KiB (default: 400)")
    parser.add_argument("--load-seconds", type=int, default=6, help="of ingest after the load starts (default: 6)")
    parser.add_argument("--readers", type=int, default=256, help="files in flight (default: 256)")
    parser.add_argument("--stored-gb", type=float, default=4, help="before the readers or the rebuild (default: 4)")
    parser.add_argument("--deleted-files", type=int, default=200_000, help="(default: 200000)")
    parser.add_argument("--prefault-factor", type=float, default=4, help="times the ingested bytes (default: 4)")
    parser.add_argument("--memory-directory", default="/dev/shm", help="on tmpfs (default: /dev/shm)")
    options, cluster_options = parser.parse_known_args()
    if len(os.sched_getaffinity(0)) <= options.server_cores + DETECTOR_CORE_COUNT:
        parser.error(f"--server-cores {options.server_cores} leaves no core for the load")
    tempfile.tempdir = options.memory_directory
    for load_name in dict.fromkeys(options.load or LOADS):
        print_figures(load_name, [measure_load(load_name, options, cluster_options)])


if __name__ == "__main__":
    main()
