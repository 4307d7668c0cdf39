"""Steps of the runbooks for two sites, and the faults that call for them."""

import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
import time
from pathlib import Path

from cell_damage import overwrite_stored_bytes
from local_cluster import copy_sparse, is_process_running, kill_servers, open_new_cluster, wait_until

SMALL_SITES = ("--servers", 6, "--code", "2+3", "--disks-per-server", 1, "--shards", 2)
CODE_4_3_SITES = ("--servers", 8, "--code", "4+3", "--disks-per-server", 1, "--shards", 2)
SMALL_DEVICES = ("--flash-size", "128MiB", "--disk-size", "1GiB")


@contextlib.contextmanager
def open_cluster(*options, base_options=SMALL_SITES + SMALL_DEVICES):
    """Yield a running two-site cluster and a scratch directory. Both are deleted on exit."""
    with tempfile.TemporaryDirectory(prefix="paldera-") as root, open_new_cluster(Path(root, "cluster")) as cluster:
        cluster.start_cluster(*base_options, *options)
        scratch_directory = Path(root, "scratch")
        scratch_directory.mkdir()
        yield cluster, scratch_directory


def try_command(cluster, *arguments, site="primary", stdin=b"", timeout_s=120):
    """Run a command and return its CompletedProcess, whatever its exit status."""
    return cluster.run_command(*arguments, site=site, stdin=stdin, expected_status=None, timeout_s=timeout_s)


def format_result(result):
    output = (result.stdout + result.stderr).decode(errors="replace").strip()
    return f"exit status {result.returncode}: {output[:600]}"


def list_entries(cluster, site, path="/"):
    """Return the entries below `path` by their paths."""
    result = try_command(cluster, "ls", "-r", path, "--json", site=site)
    return {entry["path"]: entry for entry in map(json.loads, result.stdout.splitlines())}


def wait_until_remote_safe(cluster, site="primary", path="/", timeout_s=60):
    cluster.run_command("wait", path, "--remote-safe", "--timeout", timeout_s, site=site)


def wait_for_role(cluster, site, role):
    cluster.wait_for_status(lambda status: status["role"] == role, f"site {site} has role={role}", site, timeout_s=60)


def wait_for_contact(cluster):
    """Wait until each site has recorded the instance_id of the other."""

    def has_identified_peer(site):
        return any(
            re.search(r"has peer_instance_id=0*[1-9a-f]", server.read_log()) for server in cluster.get_servers(site)
        )

    wait_until(lambda: all(map(has_identified_peer, ("primary", "north"))), "both sites have a peer_instance_id")


def lose_primary(cluster, old_site="primary", new_site="north"):
    """Kill the servers of `old_site`, and promote `new_site`. Return the report."""
    kill_servers(cluster.get_servers(old_site))
    return cluster.run_command("admin", "declare-primary-lost", "--yes", site=new_site).stdout.decode()


def restart_lost_primary(cluster, old_site="primary"):
    """Step 1 of the runbook "Returning primary"."""
    cluster.heal_wan()
    cluster.start_cluster()
    wait_for_role(cluster, old_site, "fenced")


def update_role_settings(cluster, primary_site, replica_site):
    """Step 4 of the runbook "Planned switch"."""
    cluster.replace_setting(replica_site, "role", "replica")
    cluster.replace_setting(primary_site, "role", "primary")
    for site in (replica_site, primary_site):
        cluster.run_command("admin", "reload", site=site)


def snapshot_site(cluster, site, snapshot_directory):
    """Copy the directories of the stopped `site`, and return a function that puts the copy back.

    By default, the operator of a primary that is rolled back during a WAN cut takes the copy for the current state.
    """
    cluster.stop_cluster()
    copy_sparse(cluster.directory / site, snapshot_directory)
    cluster.start_cluster()

    def roll_back_site(confirms_history=True):
        cluster.kill_site(site)
        replaced_directory = cluster.directory / f"replaced-{site}"
        shutil.move(cluster.directory / site, replaced_directory)
        shutil.move(snapshot_directory, cluster.directory / site)
        cluster.start_cluster(confirms_history=confirms_history)
        shutil.rmtree(replaced_directory, ignore_errors=True)

    return roll_back_site


def set_operation_timeout(cluster, site, timeout_s):
    config_path = cluster.get_client_config(site)
    config_path.write_text(f'operation_timeout = "{timeout_s}s"\n' + config_path.read_text())


def empty_device(device):
    size = device.stat().st_size
    os.truncate(device, 0)
    os.truncate(device, size)


def erase_site(cluster, site):
    """Leave the killed servers of `site` with blank devices and empty state directories."""
    for server in cluster.get_servers(site):
        for device in server.devices:
            empty_device(device)
        erased_directory = server.state_directory.with_name("erased-state")
        server.state_directory.rename(erased_directory)
        server.state_directory.mkdir()
        shutil.rmtree(erased_directory, ignore_errors=True)


def fail_wan_after_handover(cluster):
    """Start a switch, and end the WAN emulator between its steps 4 and 5. `start_cluster` restarts the emulator.

    Return False if North took the role over before that.
    """
    emulator_pid = int((cluster.directory / "wan" / "emulator.pid").read_text().split()[0])
    with contextlib.ExitStack() as stack:
        logs = [
            stack.enter_context(open(server.state_directory.parent / "server.log", "rb"))
            for server in cluster.get_servers("primary")
        ]
        switch = cluster.start_command("admin", "switch-roles", "north", "--yes", "--timeout", 60)
        deadline = time.monotonic() + 30
        while not any(b"has handed the primary role" in log.read() for log in logs):
            if time.monotonic() > deadline:
                raise TimeoutError("the switch did not reach step 4 within 30 s")
        os.kill(emulator_pid, signal.SIGKILL)
    switch.kill()
    time.sleep(1)
    return [cluster.get_status(site)["role"] for site in ("primary", "north")] == ["replica", "replica"]


def damage_file(cluster, content, site="primary"):
    """Make a file of one row unreadable at `site` by overwriting bytes of its four data cells. The code must be 4+3."""
    is_running = any(is_process_running(server.pid) for server in cluster.get_servers(site))
    # Drain could copy the intact bytes between the search and the writes. The status can precede the file, so the wait
    # does not exclude that, and the search is repeated.
    if is_running:
        cluster.wait_until_drained(site)
    # The middle of a cell, because its ends can share a disk's page of 32 KiB with other files.
    offsets = range(len(content) // 8, len(content), len(content) // 4)
    overwrite_stored_bytes(cluster, content, offsets, site, repeats_search=is_running)
