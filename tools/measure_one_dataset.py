"""Measures closes and replication in one dataset on fresh local clusters, and verifies every file.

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
    options = ["--datasets", 1, "--file-size", arguments.file_bytes, "--writers", arguments.writers]
    options += ["--max-bytes", arguments.files * arguments.file_bytes, "--duration", "10m"]
    if arguments.files_per_second:
        options += ["--rate", f"{arguments.files_per_second * arguments.file_bytes}B/s"]
    return cluster.run_json_command("bench", "ingest", "--defer-read", get_history_path(cluster), *options)


def measure_closes(cluster: LocalCluster, arguments: argparse.Namespace) -> Figures:
    start_seconds = read_thread_cpu_seconds(cluster, "primary")
    report = write_dataset(cluster, arguments)
    figures = {name: report[name] for name in ("files_per_s", "gb_per_s", "p99_ms")}
    figures.update(compute_cpu_figures(cluster, "primary", start_seconds, arguments.files))
    read_files(cluster, "--readers", arguments.writers)
    return figures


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
    read_files(cluster, "--readers", arguments.writers, site="north")
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("workload", choices=("closes", "replication"))
    parser.add_argument("--files", type=int, default=300_000, help="default: 300000")
    parser.add_argument("--file-bytes", type=int, default=2048, help="default: 2048")
    parser.add_argument("--writers", type=int, default=2048, help="files in flight (default: 2048)")
    parser.add_argument("--files-per-second", type=int, help="offered rate (default: no pacing)")
    parser.add_argument("--memory-directory", default="/dev/shm", help="on tmpfs (default: /dev/shm)")
    arguments, cluster_options = parser.parse_known_args()
    tempfile.tempdir = arguments.memory_directory
    measure, site_count = (measure_closes, "1") if arguments.workload == "closes" else (measure_replication, "2")
    with open_temporary_cluster({"--sites": site_count}, cluster_options) as cluster:
        for name, value in measure(cluster, arguments).items():
            print(f"{arguments.workload} {name} {value:.5g}", flush=True)


if __name__ == "__main__":
    main()
