"""Kills, pauses and cuts off servers of a local cluster. The packet filter needs root and Debian's `nftables`."""

from __future__ import annotations

import itertools
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster, Server, is_process_running, kill_servers, list_child_pids

CLIENT_GROUP_ID = 39999
FIRST_GROUP_ID = 40000
CLUSTER_PORTS = "10240-20479"
NAMESPACE_VARIABLE = "PALDERA_HOST_NETWORK_NAMESPACE"


def enter_network_namespace() -> None:
    """Run this program again in a new network namespace, so that its packet filter affects no other process."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.get(NAMESPACE_VARIABLE, namespace) == namespace:
        os.environ[NAMESPACE_VARIABLE] = namespace
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ["PALDERA_CLUSTER_PORTS"] = CLUSTER_PORTS


def apply_filter_rules(rules: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=rules.encode(), check=True)


def get_group_id(server: Server) -> int:
    return FIRST_GROUP_ID + int(server.name.rpartition("-")[2])


def mark_connections(servers: list[Server]) -> None:
    """Mark each connection with the group id of the server that opens it. The filter cannot match a process."""
    marks = "\n".join(f"ct state new meta skgid {group} ct mark set {group}" for group in map(get_group_id, servers))
    apply_filter_rules(
        f"flush ruleset\ntable inet paldera {{\ncounter clients {{\n}}\n"
        f"chain output {{\ntype filter hook output priority 0\n{marks}\n"
        f"meta skgid {CLIENT_GROUP_ID} counter name clients\n}}\n"
        "chain input {\ntype filter hook input priority 0\n}\n}\n"
    )


def take_client_byte_count() -> int:
    """Return the bytes that processes with CLIENT_GROUP_ID have sent since the last call."""
    output = subprocess.check_output(["nft", "--json", "reset", "counter", "inet", "paldera", "clients"])
    return int(json.loads(output)["nftables"][-1]["counter"]["bytes"])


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
    """Start each server that is not running with its own group id, and wait until the site is ready.

    The servers stay in this process's session, and so share its scheduling priority.
    """
    for server in cluster.get_servers():
        if not is_process_running(server.pid):
            server.start_process(is_detached=False, group=get_group_id(server))
    cluster.wait_for_status(lambda status: status["servers_up"] == status["servers_total"], "all servers are up")
    cluster.start_cluster()


def allocate_device(path: Path) -> None:
    """Write the holes of a device file. On a virtual machine, the first write to a page of tmpfs can block a server."""
    with path.open("r+b") as file:
        content = file.read()
        file.seek(0)
        file.write(content)


def start_marked_cluster(cluster: LocalCluster, *options: object) -> None:
    """Create the cluster, with the primary's connections marked for the packet filter."""
    cluster.start_cluster(*options)
    cluster.stop_cluster()
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(allocate_device, [path for server in cluster.get_servers() for path in server.flash_devices]))
    mark_connections(cluster.get_servers())
    start_stopped_servers(cluster)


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
    """Return after about `duration_s`. A killed server stays down."""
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
        apply_filter_rules("flush chain inet paldera input")
