"""Measures the longest stall of a beamtime while servers are killed, paused, cut off or sick.

Prints one JSON object for each run, and exits with 1 after a stall of 1 s (2 s for a split), a failed write or a
violation. It needs root and Debian's `nftables`, which `make` does not install: the packet filter is set up for every
run, and causes the faults `cut`, `packet-loss` and `split`. It runs in a network namespace of its own. Other options go
to `paldera cluster up`.
"""

from __future__ import annotations

import argparse
import contextlib
import csv
import itertools
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

from local_cluster import LocalCluster, Server, is_process_running, kill_servers, list_child_pids, open_new_cluster
from local_mount import open_mount

MAX_STALL_MS = 1000
MAX_SPLIT_STALL_MS = 2000
RECOVERY_DURATION_S = 10  # For the return of the server, and of the shards that it led.
FAULT_TIME_S = 4
FIRST_GROUP_ID = 40000
CLUSTER_PORTS = "10240-20479"
NAMESPACE_VARIABLE = "PALDERA_HOST_NETWORK_NAMESPACE"
DEFAULT_FAULTS = ("kill", "pause", "cut")
ROLE_FAULTS = (*DEFAULT_FAULTS, "packet-loss")
SITE_FAULTS = ("none", "rolling-pause", "duty-cycle", "split")
REPORT_FIELDS = ("max_stall_ms", "max_close_wait_ms", "p99_ms", "error_count")
HOT_DATASET_LOAD = ("ingest", "--s3", "--datasets", 1, "--file-size", "2KiB", "--writers", 256, "--threads", 4)


def find_shard_leader(cluster: LocalCluster) -> str:
    """Return the leader of the shard to which the busiest beamline writes."""
    newest_path = cluster.run_json_lines_command("ls", "-r", "/bl01")[-1]["path"]
    shard_id = cluster.run_json_lines_command("admin", "locate", newest_path)[0]["shard"]
    return str(cluster.run_json_lines_command("admin", "shards")[shard_id]["leader"])


def find_manager(cluster: LocalCluster) -> str:
    return str(cluster.get_status()["manager"])


def find_etcd_leader(cluster: LocalCluster) -> str:
    members = cluster.run_json_lines_command("admin", "etcd-members")
    return next(str(member["server"]) for member in members if member["role"] == "leader")


ROLES: dict[str, Callable[[LocalCluster], str]] = {
    "shard-leader": find_shard_leader,
    "manager": find_manager,
    "etcd-leader": find_etcd_leader,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster, deleted at the end")
    parser.add_argument(
        "--fault", action="append", choices=ROLE_FAULTS + SITE_FAULTS, help="default: kill, pause and cut"
    )
    parser.add_argument("--role", action="append", choices=ROLES, help="default: all")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--rate", default="45MB/s")
    parser.add_argument("--fault-duration", type=float, default=6, help="in seconds")
    parser.add_argument(
        "--hot-dataset", action="store_true", help="write 2 KiB files to one dataset through S3 instead"
    )
    parser.add_argument("--mount", action="store_true", help="write and read through a FUSE mount")
    parser.add_argument("--log-directory", type=Path, help="receives the servers' logs")
    options, cluster_options = parser.parse_known_args()
    options.cluster_options = cluster_options
    return options


def enter_network_namespace() -> None:
    """Run this program again in a new network namespace, so that its packet filter affects no other process."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.get(NAMESPACE_VARIABLE, namespace) == namespace:
        os.environ[NAMESPACE_VARIABLE] = namespace
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def apply_filter_rules(rules: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=rules.encode(), check=True)


def get_group_id(server: Server) -> int:
    return FIRST_GROUP_ID + int(server.name.rpartition("-")[2])


def mark_connections(servers: list[Server]) -> None:
    """Mark each connection with the group id of the server that opens it. The filter cannot match a process."""
    marks = "\n".join(f"ct state new meta skgid {group} ct mark set {group}" for group in map(get_group_id, servers))
    apply_filter_rules(
        f"table inet paldera {{\nchain output {{\ntype filter hook output priority 0\n{marks}\n}}\n"
        "chain input {\ntype filter hook input priority 0\n}\n}\n"
    )


def get_port_range(server: Server) -> str:
    first_port = int(server.address.rpartition(":")[2])
    return f"{first_port}-{first_port + 7}"


def cut_off_servers(servers: list[Server], verdict: str = "drop") -> None:
    """Apply `verdict` to the packets between the servers, with their etcd members, and every other process."""
    own_ports = "{" + ",".join(map(get_port_range, servers)) + "}"
    groups = "{" + ",".join(str(get_group_id(server)) for server in servers) + "}"
    rule = "add rule inet paldera input iifname lo"
    matches = (
        f"ct mark {groups} tcp PORT {own_ports} accept",
        f"tcp PORT {own_ports} {verdict}",
        f"ct mark {groups} tcp PORT {CLUSTER_PORTS} {verdict}",
    )
    rules = [f"{rule} {match.replace('PORT', port)}\n" for match in matches for port in ("sport", "dport")]
    apply_filter_rules("".join(rules))


def signal_server_and_etcd(server: Server, signal_number: int) -> None:
    for pid in (server.pid, *list_child_pids(server.pid)):
        os.kill(pid, signal_number)


def start_stopped_servers(cluster: LocalCluster) -> None:
    """Start each server that is not running with its own group id, and wait until the site is ready."""
    for server in cluster.get_servers():
        if not is_process_running(server.pid):
            server.start_process(group=get_group_id(server))
    cluster.wait_for_status(lambda status: status["servers_up"] == status["servers_total"], "all servers are up")
    cluster.start_cluster()
    cluster.wait_for_status(lambda status: status["degraded_segment_count"] == 0, "the site is fully protected")


def pause_server(server: Server, duration_s: float) -> None:
    signal_server_and_etcd(server, signal.SIGSTOP)
    try:
        time.sleep(duration_s)
    finally:
        signal_server_and_etcd(server, signal.SIGCONT)


def run_duty_cycle(server: Server, delay_s: float, duration_s: float) -> None:
    """Let the server run for 50 ms in every 500 ms."""
    time.sleep(delay_s)
    for _ in range(int(2 * duration_s)):
        pause_server(server, 0.45)
        time.sleep(0.05)


def run_fault(fault: str, server: Server, servers: list[Server], duration_s: float) -> None:
    """Return after about `duration_s`. The caller starts killed servers and removes the packet filter's rules."""
    if fault == "pause":
        pause_server(server, duration_s)
    elif fault == "rolling-pause":
        for paused in itertools.islice(itertools.cycle(servers), round(duration_s / 1.2)):
            pause_server(paused, 1.2)
    elif fault == "duty-cycle":
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(run_duty_cycle, servers[-3:], (0, 0.13, 0.26), itertools.repeat(duration_s)))
    else:
        if fault == "kill":
            kill_servers([server])
        elif fault == "cut":
            cut_off_servers([server])
        elif fault == "packet-loss":
            cut_off_servers([server], "numgen random mod 100 < 5 drop")
        elif fault == "split":
            cut_off_servers(servers[1::2])
        time.sleep(duration_s)


def compute_rate_ratio(time_series_path: Path, fault_time: float, duration_s: float) -> float:
    """Return the median rate of the seconds of the fault, relative to that of the seconds before it."""
    with time_series_path.open() as file:
        rates = [(float(row["unix_time"]) - fault_time, int(row["acknowledged_bytes"])) for row in csv.DictReader(file)]
    rate_before = statistics.median(rate for offset_s, rate in rates if offset_s <= -1)
    return round(statistics.median(rate for offset_s, rate in rates if 0 <= offset_s < duration_s - 1) / rate_before, 2)


def measure_stall(cluster: LocalCluster, fault: str, role: str, options: argparse.Namespace) -> dict[str, Any]:
    time_series_path = cluster.directory / "time_series.csv"
    load = HOT_DATASET_LOAD if options.hot_dataset else ("beamtime", "--rate", options.rate, *options.front_end_options)
    duration = f"{FAULT_TIME_S + options.fault_duration + RECOVERY_DURATION_S}s"
    bench = cluster.start_command("bench", *load, "--duration", duration, "--time-series", time_series_path, "--json")
    time.sleep(FAULT_TIME_S)
    holders = {name: find_holder(cluster) for name, find_holder in ROLES.items()}
    server = cluster.get_server(holders[role])
    fault_time = time.time()
    run_fault(fault, server, cluster.get_servers(), options.fault_duration)
    status = cluster.get_status()
    apply_filter_rules("flush chain inet paldera input")
    start_stopped_servers(cluster)
    report = json.loads(bench.communicate()[0])
    roles = [name for name, holder in holders.items() if holder == server.name]
    return {
        "fault": fault,
        **({"roles": roles, "server": server.name} if fault in ROLE_FAULTS else {}),
        **{name: report[name] for name in REPORT_FIELDS},
        "violation_count": report["mismatch_count" if options.hot_dataset else "violation_count"],
        **{name: report[name] for name in ["files_per_s" if options.hot_dataset else "schedule_fraction"]},
        "rate_ratio": compute_rate_ratio(time_series_path, fault_time, options.fault_duration),
        "down_server_count": status["servers_total"] - status["servers_up"],
        "slow_servers": [entry["name"] for entry in status["servers"] if entry["slow"]],
        "fault_unix_time": round(fault_time, 3),
        "load_average": round(os.getloadavg()[0], 1),
    }


def measure_stalls(cluster: LocalCluster, options: argparse.Namespace) -> bool:
    """Return whether every run met the criteria."""
    os.environ["PALDERA_CLUSTER_PORTS"] = CLUSTER_PORTS
    site_options = () if "--sites" in options.cluster_options else ("--sites", 1)
    cluster.start_cluster(*site_options, *options.cluster_options)
    cluster.stop_cluster()
    mark_connections(cluster.get_servers())
    start_stopped_servers(cluster)
    has_passed = True
    runs = [
        (fault, role)
        for fault in options.fault or DEFAULT_FAULTS
        for role in ((options.role or ROLES) if fault in ROLE_FAULTS else ["manager"])
    ]
    with open_mount(cluster) if options.mount else contextlib.nullcontext() as mount:
        options.front_end_options = ("--mount", mount.root) if mount else ()
        for fault, role in runs * options.repeats:
            result = measure_stall(cluster, fault, role, options)
            print(json.dumps(result), flush=True)
            failure_count = result["error_count"] + result["violation_count"]
            limit_ms = MAX_SPLIT_STALL_MS if fault == "split" else MAX_STALL_MS
            has_passed &= result["max_stall_ms"] < limit_ms and failure_count == 0
    return has_passed


def main() -> int:
    options = parse_arguments()
    enter_network_namespace()
    with open_new_cluster(options.directory, options.log_directory) as cluster:
        return 0 if measure_stalls(cluster, options) else 1


if __name__ == "__main__":
    sys.exit(main())
