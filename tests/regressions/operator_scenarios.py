"""Installs, starts and adds single servers, also with the program of release 0.6.0."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import local_cluster
from local_cluster import REPOSITORY, awaits_shard_replicas, is_process_running, make_environment, open_new_cluster
from local_cluster import wait_until

NEW_PROGRAM = Path(local_cluster.PALDERA)
OLD_PROGRAM = REPOSITORY / "build/release-0.6.0/paldera"
SMALL_SITE = (
    "--servers",
    8,
    "--code",
    "4+3",
    "--flash-size",
    "64MiB",
    "--disk-size",
    "256MiB",
    "--disks-per-server",
    2,
)


def run_program(program, *arguments, stdin=b"", timeout_s=120, environment=None):
    """Run `program`. A timeout gives the exit status 124."""
    command = [str(program), *map(str, arguments)]
    try:
        return subprocess.run(
            command, input=stdin, capture_output=True, timeout=timeout_s, env=make_environment(environment)
        )
    except subprocess.TimeoutExpired as error:
        return subprocess.CompletedProcess(command, 124, error.stdout or b"", error.stderr or b"")


def run_client(cluster, *arguments, site="primary", program=NEW_PROGRAM, **options):
    return run_program(program, "--config", cluster.get_client_config(site), *arguments, **options)


def require_success(result):
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr[-2000:]!r}")
    return result


def describe_result(result, max_length=300):
    output = (result.stderr + result.stdout).decode(errors="replace").strip().replace("\n", " | ")
    return f"exit status {result.returncode}: {output[:max_length]}"


def parse_json_lines(result):
    return [json.loads(line) for line in result.stdout.splitlines()]


def get_server_directory(cluster, name):
    return cluster.directory / name.rpartition("-")[0] / name


def read_server_pid(cluster, name):
    return int((get_server_directory(cluster, name) / "server.pid").read_text())


def read_server_log(cluster, name):
    return (get_server_directory(cluster, name) / "server.log").read_text(errors="replace")


def stop_server(cluster, name, signal_number=signal.SIGTERM):
    pid = read_server_pid(cluster, name)
    os.kill(pid, signal_number)
    wait_until(lambda: not is_process_running(pid), f"{name} has exited", 60)


def install_program(cluster, name, program):
    """Replace the program at the path from which server `name` starts, as a package installation does."""
    link = get_server_directory(cluster, name) / "paldera"
    link.unlink(missing_ok=True)
    link.symlink_to(program)


def start_server(cluster, name, config_path=None):
    directory = get_server_directory(cluster, name)
    if not (directory / "paldera").exists():
        install_program(cluster, name, NEW_PROGRAM)
    command = [
        directory / "paldera",
        "server",
        "--config",
        config_path or directory.parent / "site.toml",
        "--name",
        name,
    ]
    with open(directory / "server.log", "ab") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)


def list_server_names(cluster, site="primary"):
    return [server.name for server in cluster.get_servers(site)]


def wait_until_protected(cluster, site="primary", timeout_s=90):
    def is_protected(status):
        return (
            status["servers_up"] == status["servers_total"]
            and status["servers_reconciling"] == 0
            and status["shards_available"] == status["shards_total"]
            and status["degraded_segment_count"] == 0
            and not awaits_shard_replicas(status)
        )

    return cluster.wait_for_status(is_protected, f"site {site} is fully protected", site, timeout_s)


@contextlib.contextmanager
def open_cluster(*options, program=NEW_PROGRAM):
    """Run a cluster of `program`. The servers of OLD_PROGRAM start from a path that install_program replaces."""
    with tempfile.TemporaryDirectory(prefix="paldera-") as root, open_new_cluster(Path(root, "cluster")) as cluster:
        require_success(run_program(program, "cluster", "up", cluster.directory, *options))
        sites = list(cluster.read_description()["sites"])
        if program != NEW_PROGRAM:
            for site in sites:
                wait_until_protected(cluster, site)
            names = [name for site in sites for name in list_server_names(cluster, site)]
            for name in names:
                stop_server(cluster, name)
            for name in names:
                install_program(cluster, name, program)
                start_server(cluster, name)
        for site in sites:
            wait_until_protected(cluster, site)
        yield cluster


def upgrade_servers(cluster, names, site="primary"):
    """Install NEW_PROGRAM for `names`, and run the documented rolling upgrade. Return the command's result."""
    for name in names:
        install_program(cluster, name, NEW_PROGRAM)
    return run_client(cluster, "admin", "restart", "--if-changed", "--timeout", "150s", site=site, timeout_s=170)


def choose_free_ports(port_count):
    """Return free loopback ports, from the end of PALDERA_CLUSTER_PORTS if that is set."""
    last_port = int(os.environ.get("PALDERA_CLUSTER_PORTS", "0-32000").partition("-")[2])
    ports = []
    for port in range(last_port, last_port - 200, -1):
        with contextlib.suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            ports.append(port)
        if len(ports) == port_count:
            return ports
    raise RuntimeError(f"found {len(ports)} free ports, expected {port_count}")


def configure_new_server(cluster, name, server_id, site="primary", **extra_settings):
    """Add a server with blank devices to site.toml of `site`, and to the peer list of the other site."""
    template = cluster.get_servers(site)[0]
    directory = get_server_directory(cluster, name)
    (directory / "state").mkdir(parents=True)
    for device in template.devices:
        with open(directory / device.name, "wb") as file:
            file.truncate(device.stat().st_size)
    address, etcd_client, etcd_peer, wan = (f"127.0.0.1:{port}" for port in choose_unlisted_ports(cluster, 4))
    entry = {
        "id": server_id,
        "name": name,
        "address": address,
        "etcd_client_address": etcd_client,
        "etcd_peer_address": etcd_peer,
        "state_directory": f"{name}/state",
        "pid_file": f"{name}/server.pid",
        "flash_devices": [f"{name}/{device.name}" for device in template.flash_devices],
        "capacity_devices": [f"{name}/{device.name}" for device in template.capacity_devices],
        **extra_settings,
    }
    peer_path = cluster.get_site_config("north" if site == "primary" else "primary")
    if peer_path.exists():
        entry["wan_addresses"] = [wan]
        with open(peer_path, "a") as file:
            file.write(f'\n[[peer.servers]]\nid = {server_id}\naddresses = ["{wan}"]\n')
    with open(cluster.get_site_config(site), "a") as file:
        file.write("\n[[servers]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in entry.items()))


def choose_unlisted_ports(cluster, port_count):
    text = "".join(path.read_text() for path in cluster.directory.glob("*/site.toml"))
    return [port for port in choose_free_ports(80) if f':{port}"' not in text][:port_count]
