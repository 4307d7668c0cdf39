"""Measures the longest stall and the longest close of any beamline at 80% of a cluster's top sustained rate.

Each run has a new cluster of two sites, whose disk model and WAN emulator cap the sustained rate at --top-rate. A
beamtime offers 80% of it, with followers and readers at both sites, while one case happens. The program prints one JSON
object for each run, and exits with 1 if a run misses its target. It needs root and Debian's `nftables`, and runs in a
network namespace of its own. Other options go to `paldera cluster up`.
"""

from __future__ import annotations

import argparse
import contextlib
import csv
import json
import os
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable

from local_cluster import PALDERA, LocalCluster, open_new_cluster, run_paldera
from local_mount import open_mount
from server_faults import (
    CLIENT_GROUP_ID,
    enter_network_namespace,
    run_fault,
    start_marked_cluster,
    take_client_byte_count,
)

LOAD_FRACTION = 0.8
WARM_UP_S = 6  # Until the first segments drain.
RECOVERY_S = 3
REPORT_FIELDS = ("max_stall_ms", "max_close_wait_ms", "p99_ms")
# A small flash tier has small chunks, so drain runs throughout.
CLUSTER_OPTIONS = {"--flash-size": "64MiB", "--failure-timeout": "500ms"}
HOT_DATASET_LOAD = ("--s3", "--datasets", 1, "--file-size", "2KiB", "--writers", 256, "--threads", 4)
BURST_LOAD = ("--writers", 56, "--threads", 4)


@dataclass(frozen=True)
class Case:
    fault: str = "none"
    role: str = "manager"  # Of the server that a fault of one server hits.
    duration_s: float = 6
    cluster_options: dict[str, str] = field(default_factory=dict)
    first_beamline: int = 1  # The beamtime leaves out the beamlines before it.
    dataset_count: int = 0  # If set, half of the load goes to this many further datasets in turn.
    burst_dataset_count: int = 0  # If set, writers of this many beamlines run at full speed during the case.
    has_hot_dataset: bool = False  # The first beamline writes small files through S3, at 80% of their top rate.
    # The upper limits of the result's fields.
    limits: dict[str, float] = field(default_factory=lambda: {"max_stall_ms": 1000})


HOT_DATASET_LIMITS = {"max_stall_ms": 1000.0, "rate_loss_percent": 5}
CASES = {
    "healthy": Case(),
    **{
        f"{fault}-{role}": Case(fault, role)
        for fault in ("kill", "pause", "cut")
        for role in ("shard-leader", "manager", "etcd-leader")
    },
    **{f"{count}-datasets": Case(duration_s=16, dataset_count=count) for count in (14, 200, 2000)},
    "full-flash": Case(duration_s=20, cluster_options={"--flash-size": "32MiB"}, burst_dataset_count=14),
    "full-backlog": Case(duration_s=20, cluster_options={"--backlog-limit": "200MB"}, burst_dataset_count=14),
    "rolling-pause": Case("rolling-pause", duration_s=12),
    "duty-cycle": Case("duty-cycle", duration_s=10),
    "silent-chunk-server": Case(
        "pause",
        "chunk-server",
        cluster_options={"--shards": "1"},
        limits={"max_close_wait_ms": 100, "extra_bytes_percent": 5},
    ),
    "packet-loss": Case("packet-loss", "shard-leader", duration_s=20),
    "split": Case("split", cluster_options={"--servers": "32"}, limits={"max_stall_ms": 2000}),
    "fair-share": Case(
        "kill", duration_s=30, first_beamline=5, burst_dataset_count=4, limits={"throttled_p99_ratio": 2}
    ),
    **{
        f"hot-dataset-{fault}": Case(
            fault, "shard-leader", first_beamline=2, has_hot_dataset=True, limits=HOT_DATASET_LIMITS
        )
        for fault in ("kill", "pause")
    },
}
# A local cluster cannot delay a device, so this case runs in the simulator's virtual time.
SLOW_FLASH_CASE = "slow-flash"


def find_shard_leader(cluster: LocalCluster) -> str:
    """Return the leader of the shard to which the first beamline writes."""
    dataset_path = "/bl01"
    for _ in range(2):
        dataset_path = cluster.run_json_lines_command("ls", dataset_path)[-1]["path"]
    with cluster.start_command("ls", "--json", dataset_path) as listing:
        assert listing.stdout is not None
        file_path = json.loads(listing.stdout.readline())["path"]
        listing.kill()
    shard_id = cluster.run_json_lines_command("admin", "locate", file_path)[0]["shard"]
    return str(cluster.run_json_lines_command("admin", "shards")[shard_id]["leader"])


def find_manager(cluster: LocalCluster) -> str:
    return str(cluster.get_status()["manager"])


def find_etcd_leader(cluster: LocalCluster) -> str:
    members = cluster.run_json_lines_command("admin", "etcd-members")
    return next(str(member["server"]) for member in members if member["role"] == "leader")


def find_chunk_server(cluster: LocalCluster) -> str:
    """Return a server without an etcd member, and without a replica if the site has one shard."""
    return cluster.get_servers()[-1].name


ROLES: dict[str, Callable[[LocalCluster], str]] = {
    "shard-leader": find_shard_leader,
    "manager": find_manager,
    "etcd-leader": find_etcd_leader,
    "chunk-server": find_chunk_server,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster, deleted after each run")
    parser.add_argument("--case", action="append", choices=[*CASES, SLOW_FLASH_CASE], help="default: all")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--top-rate", type=float, default=28, help="of drain and of the WAN, in MB/s (default: 28)")
    parser.add_argument("--mount", action="store_true", help="run the beamtime through a FUSE mount")
    parser.add_argument("--log-directory", type=Path, help="receives the servers' logs and the time series")
    options, cluster_options = parser.parse_known_args()
    options.cluster_options = cluster_options
    return options


def start_bench(cluster: LocalCluster, *arguments: object) -> subprocess.Popen[bytes]:
    return cluster.start_command("bench", *arguments, "--json", group=CLIENT_GROUP_ID)


def compute_rate_loss_percent(time_series_path: Path, fault_time: float, duration_s: float) -> float:
    """Return by how much the mean rate during the fault was below the median rate of the seconds before it."""
    with time_series_path.open() as file:
        rates = [(float(row["unix_time"]) - fault_time, int(row["acknowledged_bytes"])) for row in csv.DictReader(file)]
    rate_before = statistics.median(rate for offset_s, rate in rates if offset_s <= -1)
    rate = statistics.mean(rate for offset_s, rate in rates if -1 < offset_s < duration_s - 1)
    return round(100 * (1 - rate / rate_before), 1)


def choose_paced_ingest(cluster: LocalCluster, case: Case, rate: float) -> tuple[object, ...]:
    """Return the options of the `bench ingest` that runs beside the beamtime from its start, if there is one."""
    if case.dataset_count:
        return ("--datasets", case.dataset_count, "--file-size", "256KiB", "--threads", 2, "--rate", f"{rate:.0f}B/s")
    if not case.has_hot_dataset:
        return ()
    history_options = ("--defer-read", cluster.directory / "calibration.jsonl")
    report = cluster.run_json_command("bench", "ingest", *HOT_DATASET_LOAD, "--duration", "3s", *history_options)
    return (*HOT_DATASET_LOAD, "--rate", f"{LOAD_FRACTION * report['gb_per_s'] * 1e9:.0f}B/s")


def run_case(cluster: LocalCluster, case: Case, top_rate: float, front_end_options: tuple[object, ...]) -> Any:
    beamtime_path, ingest_path = (cluster.directory / name for name in ("beamtime.jsonl", "ingest.jsonl"))
    ingest_outputs = ("--defer-read", ingest_path, "--time-series", cluster.directory / "ingest.csv")
    rate = LOAD_FRACTION * top_rate / (2 if case.dataset_count else 1)
    duration = ("--duration", f"{WARM_UP_S + case.duration_s + RECOVERY_S}s")
    ingest_options = choose_paced_ingest(cluster, case, rate)
    ingest = start_bench(cluster, "ingest", *ingest_options, *duration, *ingest_outputs) if ingest_options else None
    beamtime = start_bench(
        cluster,
        *("beamtime", "--rate", f"{rate:.0f}B/s", "--size-scale", 0.1, "--threads", 4, *duration, *front_end_options),
        *("--beamlines", ",".join(map(str, range(case.first_beamline, 15)))),
        *("--history", beamtime_path, "--time-series", cluster.directory / "beamtime.csv"),
    )
    time.sleep(WARM_UP_S)
    fault_duration_s = case.duration_s
    if case.burst_dataset_count:
        burst_options = ("--datasets", case.burst_dataset_count, "--duration", f"{case.duration_s}s")
        ingest = start_bench(cluster, "ingest", *BURST_LOAD, *burst_options, *ingest_outputs)
        fault_duration_s /= 2
        time.sleep(fault_duration_s)
    server = cluster.get_server(ROLES[case.role](cluster))
    take_client_byte_count()
    fault_time = time.time()
    run_fault(case.fault, server, cluster.get_servers(), fault_duration_s)
    sent_rate = take_client_byte_count() / (time.time() - fault_time)
    load_average = os.getloadavg()[0]
    status = cluster.get_status()

    report = beamtime_report = json.loads(beamtime.communicate()[0])
    result = {"failure_count": report["error_count"] + report["violation_count"]}
    if ingest:
        ingest_report = json.loads(ingest.communicate()[0])
        read_report = cluster.run_json_command("bench", "read", ingest_path, expected_status=None)
        result["failure_count"] += ingest_report["error_count"] + read_report["mismatch_count"]
        # A beamline's stall covers the writes of both programs.
        merging = run_paldera("bench", "check-history", beamtime_path, ingest_path, "--json", expected_status=None)
        report = json.loads(merging.stdout)
        if case.has_hot_dataset:
            loss_percent = compute_rate_loss_percent(cluster.directory / "ingest.csv", fault_time, fault_duration_s)
            result |= {"files_per_s": ingest_report["files_per_s"], "rate_loss_percent": loss_percent}
    if case.burst_dataset_count:
        # The closes of the burst's writers wait for their share by design, so the beamtime has its own figures.
        result |= {f"beamtime_{name}": beamtime_report[name] for name in ("max_stall_ms", "max_close_wait_ms")}
        result |= {name: beamtime_report[name] for name in ("throttled_p99_ms", "unthrottled_p99_ms")}
        result["throttled_p99_ratio"] = round(result["throttled_p99_ms"] / result["unthrottled_p99_ms"], 2)
    return {
        **{name: report[name] for name in REPORT_FIELDS},
        **result,
        "sent_mb_per_s": round(sent_rate / 1e6, 2),
        **{f"{name}_mb_per_s": round(status[f"{name}_bytes_per_second"] / 1e6) for name in ("drain", "replication")},
        "admission_cause": status["admission_cause"],
        "fault_unix_time": round(fault_time, 3),
        "load_average": round(load_average, 1),
    }


def measure_case(name: str, options: argparse.Namespace) -> dict[str, Any]:
    case = CASES[name]
    rates = dict.fromkeys(("--drain-rate", "--wan-rate"), f"{options.top_rate}MB/s")
    given_names = {option.partition("=")[0] for option in options.cluster_options}
    settings = CLUSTER_OPTIONS | rates | case.cluster_options
    defaults = [f"{key}={value}" for key, value in settings.items() if key not in given_names]
    log_directory = options.log_directory and options.log_directory / name
    with open_new_cluster(options.directory, log_directory) as cluster:
        start_marked_cluster(cluster, *defaults, *options.cluster_options)
        with open_mount(cluster) if options.mount else contextlib.nullcontext() as mount:
            load = (options.top_rate * 1e6, ("--mount", mount.root) if mount else ())
            healthy = run_case(cluster, Case(), *load) if "extra_bytes_percent" in case.limits else None
            result = run_case(cluster, case, *load)
    if healthy:
        result["extra_bytes_percent"] = round(100 * (result["sent_mb_per_s"] / healthy["sent_mb_per_s"] - 1), 1)
        result["healthy_max_close_wait_ms"] = healthy["max_close_wait_ms"]
    has_passed = result["failure_count"] == 0 and all(result[key] <= limit for key, limit in case.limits.items())
    return {"case": name, "has_passed": has_passed, **result}


def simulate_slow_flash() -> dict[str, Any]:
    command = [str(PALDERA.with_name("simulation_test")), "--gtest_filter=Sicknesses/SlowServerTest.*/0"]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    phases = [line for line in result.stdout.splitlines() if "longest stall" in line]
    return {"case": SLOW_FLASH_CASE, "has_passed": result.returncode == 0, "simulated_phases": phases}


def main() -> int:
    options = parse_arguments()
    enter_network_namespace()
    has_passed = True
    for name in (options.case or [*CASES, SLOW_FLASH_CASE]) * options.repeats:
        result = simulate_slow_flash() if name == SLOW_FLASH_CASE else measure_case(name, options)
        print(json.dumps(result), flush=True)
        has_passed &= result["has_passed"]
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
