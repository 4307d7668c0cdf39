"""Measures closes, reads, followers and replication in one dataset on fresh local clusters, and verifies every file.

Beside each rate it prints the CPU time of the site's busiest thread, which is the leader's, for each file. Other load
on the machine disturbs that figure less than the rate. Further arguments are passed to `paldera cluster up`.
"""

from __future__ import annotations

import argparse
import os
import tempfile
import time
from pathlib import Path
from typing import Any

from benchmark import Figures, get_history_path, read_files
from local_cluster import LocalCluster, open_temporary_cluster

POLL_INTERVAL_S = 0.05
MAX_READER_COUNT = 1024
MAX_WRITER_THREAD_COUNT = 4  # Of `paldera bench followers`.


def read_thread_cpu_seconds(cluster: LocalCluster, site: str) -> dict[Path, float]:
    cpu_seconds = {}
    for server in cluster.get_servers(site):
        for path in Path(f"/proc/{server.pid}/task").glob("*/stat"):
            fields = path.read_text().rpartition(")")[2].split()
            cpu_seconds[path] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu_seconds


def compute_cpu_figures(cluster: LocalCluster, site: str, start_seconds: dict[Path, float], file_count: int) -> Figures:
    end_seconds = read_thread_cpu_seconds(cluster, site)
    seconds = [value - start_seconds.get(path, 0) for path, value in end_seconds.items()]
    return {
        f"{site}_busiest_thread_us_per_file": max(seconds) / file_count * 1e6,
        f"{site}_us_per_file": sum(seconds) / file_count * 1e6,
    }


def write_dataset(cluster: LocalCluster, arguments: argparse.Namespace) -> Any:
    options = ["--datasets", arguments.datasets, "--file-size", arguments.file_bytes, "--writers", arguments.writers]
    options += ["--max-bytes", arguments.files * arguments.file_bytes, "--duration", "10m"]
    if arguments.files_per_second:
        options += ["--rate", f"{arguments.files_per_second * arguments.file_bytes}B/s"]
    return cluster.run_json_command("bench", "ingest", "--defer-read", get_history_path(cluster), *options)


def measure_closes(cluster: LocalCluster, arguments: argparse.Namespace) -> Figures:
    start_seconds = read_thread_cpu_seconds(cluster, "primary")
    report = write_dataset(cluster, arguments)
    figures = {name: report[name] for name in ("files_per_s", "gb_per_s", "p99_ms")}
    figures.update(compute_cpu_figures(cluster, "primary", start_seconds, arguments.files))
    start_seconds = read_thread_cpu_seconds(cluster, "primary")
    figures["read_files_per_s"] = read_files(cluster, "--readers", arguments.readers) * 1e9 / arguments.file_bytes
    read_cpu_figures = compute_cpu_figures(cluster, "primary", start_seconds, arguments.files)
    return {**figures, **{f"read_{name}": value for name, value in read_cpu_figures.items()}}


def measure_followers(cluster: LocalCluster, arguments: argparse.Namespace) -> Figures:
    """The clients get a third of the cores, at least one for each thread, and the servers get the others."""
    cores = sorted(os.sched_getaffinity(0))
    client_core_count = len(cores) // 3
    for server in cluster.get_servers():
        for thread in Path(f"/proc/{server.pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores[client_core_count:])
    os.sched_setaffinity(0, cores[:client_core_count])
    options = ["--datasets", arguments.datasets, "--files-per-second", arguments.files_per_second or 5000]
    options += ["--threads", max(1, client_core_count - min(arguments.datasets, MAX_WRITER_THREAD_COUNT))]
    report = cluster.run_json_command("bench", "followers", "--primary-only", "--duration", "5s", *options)
    rounds = ("writes_alone", "writes_followed", "events_primary")
    return {f"{name}_{quantile}": report[name][quantile] for name in rounds for quantile in ("p50_ms", "p99_ms")}


def wait_for_backlog_below(cluster: LocalCluster, event_count: int) -> tuple[float, int]:
    """Return the time and the backlog at which it was first seen to have fewer than event_count events."""
    deadline = time.monotonic() + 600
    while (backlog_count := cluster.get_status()["backlog_event_count"]) >= event_count:
        if time.monotonic() > deadline:
            raise TimeoutError(f"the backlog still has {backlog_count} events")
        time.sleep(POLL_INTERVAL_S)
    return time.monotonic(), backlog_count


def measure_replication(cluster: LocalCluster, arguments: argparse.Namespace) -> Figures:
    """Clear a backlog that was written while the WAN was cut. The time starts with the first progress."""
    cluster.cut_wan()
    write_dataset(cluster, arguments)
    cluster.wait_for_status(lambda status: status["backlog_event_count"] >= arguments.files, "the backlog is reported")
    start_seconds = {site: read_thread_cpu_seconds(cluster, site) for site in ("primary", "north")}
    cluster.heal_wan()
    start_time, file_count = wait_for_backlog_below(cluster, arguments.files)
    files_per_s = file_count / (wait_for_backlog_below(cluster, 1)[0] - start_time + POLL_INTERVAL_S)
    figures = {"files_per_s": files_per_s, "gb_per_s": files_per_s * arguments.file_bytes / 1e9}
    for site, seconds in start_seconds.items():
        figures.update(compute_cpu_figures(cluster, site, seconds, arguments.files))
    read_files(cluster, "--readers", arguments.readers, site="north")
    return figures


WORKLOADS = {"closes": measure_closes, "followers": measure_followers, "replication": measure_replication}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--datasets", type=int, default=1, help="for comparison (default: 1)")
    parser.add_argument("--files", type=int, default=300_000, help="default: 300000")
    parser.add_argument("--file-bytes", type=int, default=2048, help="default: 2048")
    parser.add_argument("--writers", type=int, default=2048, help="files in flight (default: 2048)")
    parser.add_argument("--files-per-second", type=int, help="offered rate (default: no pacing)")
    parser.add_argument("--memory-directory", default="/dev/shm", help="on tmpfs (default: /dev/shm)")
    arguments, cluster_options = parser.parse_known_args()
    arguments.readers = min(arguments.writers, MAX_READER_COUNT)
    tempfile.tempdir = arguments.memory_directory
    site_count = "2" if arguments.workload == "replication" else "1"
    with open_temporary_cluster({"--sites": site_count}, cluster_options) as cluster:
        for name, value in WORKLOADS[arguments.workload](cluster, arguments).items():
            print(f"{arguments.workload} {name} {value:.5g}", flush=True)


if __name__ == "__main__":
    main()
