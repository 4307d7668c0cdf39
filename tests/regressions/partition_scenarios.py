"""A cluster whose servers can be cut off from each other, rolled back, or given other wall clocks."""

import contextlib
import dataclasses
import glob
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

import boto3
import botocore.config

from local_cluster import LocalCluster, copy_sparse, is_process_running, kill_servers, list_child_pids, wait_until
from server_faults import apply_filter_rules, get_group_id
from site_checks import wait_until_protected

SMALL_OPTIONS = ("--servers", 8, "--code", "4+3", "--flash-size", "32MiB", "--disk-size", "128MiB")
CLIENT_GROUP_ID = 39000


def read_current_pid(server):
    """cluster.json does not record a server that was started alone, but its pid file does."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        return dataclasses.replace(server, pid=int(server.state_directory.with_name("server.pid").read_text()))
    return server


class RestartableCluster(LocalCluster):
    def get_servers(self, site="primary"):
        return list(map(read_current_pid, super().get_servers(site)))


def get_cluster_options(site_count=1):
    return ("--sites", site_count, "--disks-per-server", 2, *SMALL_OPTIONS)


@contextlib.contextmanager
def open_cluster(*options):
    with tempfile.TemporaryDirectory(prefix="paldera-") as root, RestartableCluster(Path(root, "cluster")) as cluster:
        cluster.start_cluster(*options)
        yield cluster


def list_etcd_servers(cluster):
    return [cluster.get_server(member["server"]) for member in cluster.run_json_lines_command("admin", "etcd-members")]


def store_files(cluster, name, file_count):
    files = {f"/tomo/p1/scan{index}/{name}": os.urandom(50_000) for index in range(file_count)}
    for path, content in files.items():
        cluster.put_bytes(path, content)
    return files


def stop_server(server):
    server.send_signal(signal.SIGTERM)
    wait_until(lambda: not is_process_running(server.pid), f"{server.name} has exited")
    time.sleep(0.3)


def copy_state_directory(server, target):
    """Take a crash-consistent copy of the state directory of a running server, like a snapshot of its volume."""
    pids = [server.pid, *list_child_pids(server.pid)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        subprocess.run(["rsync", "-a", "--exclude=/reserve", f"{server.state_directory}/", target], check=True)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def replace_state_directory(server, source):
    shutil.rmtree(server.state_directory)
    copy_sparse(source, server.state_directory)


def find_last_log_line(cluster, text):
    lines = sorted(line for server in cluster.get_servers() for line in server.read_log().splitlines() if text in line)
    return lines[-1] if lines else ""


def restart_with_connection_marks(cluster):
    """Restart each server under a group id of its own, which marks the connections that it and its etcd open."""
    cluster.stop_cluster()
    groups = [*map(get_group_id, cluster.get_servers()), *range(CLIENT_GROUP_ID, CLIENT_GROUP_ID + 8)]
    marks = "\n".join(f"ct state new meta skgid {group} ct mark set {group}" for group in groups)
    apply_filter_rules(
        f"table inet paldera {{\nchain output {{\ntype filter hook output priority 0\n{marks}\n}}\n"
        "chain input {\ntype filter hook input priority 0\n}\n}\n"
    )
    for server in cluster.get_servers():
        server.start_process(group=get_group_id(server))
    return wait_until_protected(cluster)


def make_drop_rules(groups, servers, port_offsets=range(8), directions=("dport", "sport"), verdict="drop"):
    """Rules for connections from `groups` to `servers`. Port offsets: 0 native, 1 S3, 3 etcd client, 4 etcd peer."""
    if not groups or not servers:
        return ""
    ports = [int(server.address.rpartition(":")[2]) + offset for server in servers for offset in port_offsets]
    mark_set, port_set = ("{" + ",".join(map(str, values)) + "}" for values in (groups, ports))
    return "".join(
        f"add rule inet paldera input ct mark {mark_set} tcp {port} {port_set} {verdict}\n" for port in directions
    )


def make_partition_rules(left, right, **options):
    """Rules that drop all packets between the servers `left` and `right`. Clients still reach both."""
    return "".join(make_drop_rules(list(map(get_group_id, a)), b, **options) for a, b in ((left, right), (right, left)))


def heal_network():
    apply_filter_rules("flush chain inet paldera input")


def restart_with_clock_offset_files(cluster):
    """Restart the primary's servers under libfaketime. set_clock_offset() then steps one server's wall clock."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise RuntimeError("the package libfaketime is not installed")
    servers = cluster.get_servers()
    kill_servers(servers)
    time.sleep(0.5)
    for server in servers:
        set_clock_offset(server, 0)
        variables = {"LD_PRELOAD": libraries[0], "FAKETIME_TIMESTAMP_FILE": str(get_clock_path(server))}
        variables |= {"FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
        server.start_process(env={**os.environ, **variables, "FAKETIME_FORCE_MONOTONIC_FIX": "0"})
    return wait_until_protected(cluster)


def get_clock_path(server):
    return server.state_directory.with_name("clock-offset")


def set_clock_offset(server, offset_s):
    """It takes effect within 2 s."""
    temporary_path = get_clock_path(server).with_suffix(".new")
    temporary_path.write_text(f"{offset_s:+d}\n")
    temporary_path.rename(get_clock_path(server))


def make_s3_client(cluster, server, key=None, timeout_s=20):
    key = key or tomllib.loads(cluster.get_client_config().read_text())
    endpoint = server.s3_endpoint if "://" in server.s3_endpoint else f"http://{server.s3_endpoint}"
    config = botocore.config.Config(
        retries={"max_attempts": 0}, read_timeout=timeout_s, s3={"addressing_style": "path"}
    )
    return boto3.client(
        "s3",
        endpoint_url=endpoint,
        region_name="us-east-1",
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
        config=config,
    )


def find_dataset_of_shard(cluster, shard, prefix="/tomo/p1/scan"):
    """Return a dataset that hashes to `shard`. Each candidate gets the file `probe`."""
    for index in range(200):
        cluster.put_bytes(f"{prefix}{index}/probe", b"probe")
        if cluster.run_json_lines_command("admin", "locate", f"{prefix}{index}/probe")[0]["shard"] == shard:
            return f"{prefix}{index}"
    raise RuntimeError(f"no dataset with prefix={prefix} hashes to shard={shard}")


def get_shard_leader(cluster, shard):
    return cluster.get_server(cluster.run_json_lines_command("admin", "shards")[shard]["leader"])


def write_client_config(cluster, name, servers):
    """Write a copy of the admin's configuration whose seed addresses are those of `servers`."""
    text = cluster.get_client_config().read_text().partition("servers = [")[0]
    path = cluster.get_client_config().with_name(name)
    path.write_text(f"{text}servers = {json.dumps([server.address for server in servers])}\n")
    path.chmod(0o600)
    return path
