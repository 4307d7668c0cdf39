"""North is lost and a new site is filled, by the runbook. Then the servers of the lost North start again.

The primary accepts their acknowledgements, although they are no longer its peer. Files that are written during a short
WAN outage of the new site become remote-safe, and the new site never fetches them. With --control the lost North stays
down.
"""

import contextlib
import os
import re
import socket
import subprocess
import time

from local_cluster import PALDERA, kill_servers, wait_until
from two_site_scenarios import list_entries, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

NEW_SITE = "east"
DATASET_COUNT = 10
OUTAGE_S = 10
ADDRESS_PATTERN = r"127\.0\.0\.1:\d+"


def generate_free_addresses():
    """Yield loopback addresses from the end of PALDERA_CLUSTER_PORTS, which the cluster's own range does not use."""
    first_port, last_port = map(int, os.environ.get("PALDERA_CLUSTER_PORTS", "20000-30000").split("-"))
    for port in range(last_port, first_port, -1):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        yield f"127.0.0.1:{port}"


def create_new_site(cluster, used_addresses):
    """Write the configuration and blank devices of a site like North. Return the WAN address of each server."""
    directory = cluster.directory / NEW_SITE
    directory.mkdir()
    free_addresses = (address for address in generate_free_addresses() if address not in used_addresses)
    new_addresses = {}

    def replace_address(match):
        if match.group() not in new_addresses:
            new_addresses[match.group()] = next(free_addresses)
        return new_addresses[match.group()]

    own_text, peer_text = cluster.get_site_config("north").read_text().split("\n[peer]\n")
    own_text = re.sub(ADDRESS_PATTERN, replace_address, own_text).replace('name = "north"', f'name = "{NEW_SITE}"')
    # The new site uses only link 0, so that its connection can fail alone.
    peer_text = re.sub(rf'(addresses = \["{ADDRESS_PATTERN}"), "{ADDRESS_PATTERN}"', r"\1", peer_text)
    (directory / "site.toml").write_text(f"{own_text}\n[peer]\n{peer_text}")
    client_text = cluster.get_client_config("north").read_text()
    (directory / "client.toml").write_text(re.sub(ADDRESS_PATTERN, replace_address, client_text))
    for server in cluster.get_servers("north"):
        (directory / server.name / "state").mkdir(parents=True)
        for device in server.devices:
            with open(directory / server.name / device.name, "wb") as blank_device:
                blank_device.truncate(device.stat().st_size)
    return re.findall(rf'wan_addresses = \["({ADDRESS_PATTERN})"', own_text)


def set_peer_of_primary(cluster, wan_addresses):
    path = cluster.get_site_config("primary")
    own_text = path.read_text().split("\n[peer]\n")[0]
    tables = [
        f'[[peer.servers]]\nid = {index + 1}\naddresses = ["{address}"]\n'
        for index, address in enumerate(wan_addresses)
    ]
    path.write_text(f'{own_text}\n[peer]\nname = "{NEW_SITE}"\n\n' + "\n".join(tables))
    cluster.run_command("admin", "reload")


@contextlib.contextmanager
def run_new_site(cluster):
    directory = cluster.directory / NEW_SITE
    processes = []
    try:
        for server in cluster.get_servers("north"):
            with open(directory / server.name / "server.log", "ab") as log:
                command = [PALDERA, "server", "--config", directory / "site.toml", "--name", server.name]
                processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        yield
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        time.sleep(1)  # An etcd member outlives its server by a moment.


def test_returning_north_acknowledges_for_new_site():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/first/f", b"first")
        wait_until_remote_safe(cluster)
        configuration_text = "".join(cluster.get_site_config(site).read_text() for site in ("primary", "north"))
        wan_addresses = create_new_site(cluster, set(re.findall(ADDRESS_PATTERN, configuration_text)))
        kill_servers(cluster.get_servers("north"))
        with run_new_site(cluster):
            set_peer_of_primary(cluster, wan_addresses)
            wait_until(
                lambda: try_command(cluster, "get", "--no-redirect", "/b/p/first/f", "-", site=NEW_SITE).stdout
                == b"first",
                "the new site is filled",
                timeout_s=60,
            )
            if not IS_CONTROL:
                cluster.start_cluster()
            time.sleep(5)
            cluster.cut_wan("--link", 0)
            time.sleep(OUTAGE_S)
            paths = [f"/b/p/scan{index}/frame" for index in range(DATASET_COUNT)]
            for path in paths:
                cluster.put_bytes(path, os.urandom(100_000))
            time.sleep(OUTAGE_S)
            cluster.heal_wan()
            time.sleep(45)
            safe_paths = {path for path, entry in list_entries(cluster, "primary").items() if entry["remote_safe"]}
            peer_name = cluster.get_status()["peer"]["name"]

            kill_servers(cluster.get_servers("primary"))
            cluster.run_command("admin", "declare-primary-lost", "--yes", site=NEW_SITE)
            missing_paths = [
                path
                for path in paths
                if path in safe_paths and try_command(cluster, "get", path, "-", site=NEW_SITE).returncode != 0
            ]
        got = (
            f"the primary's peer is {peer_name}; {len(missing_paths)} of {len(safe_paths & set(paths))} remote-safe"
            " files are missing there"
        )
        require_promise(not missing_paths, "every remote-safe file is readable at the promoted site", got)
