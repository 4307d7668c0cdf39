"""Injects faults into a local cluster, one round at a time, and waits for full protection after each."""

from __future__ import annotations

import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable

from local_cluster import (
    LocalCluster,
    Server,
    copy_sparse,
    destroy_device,
    is_process_running,
    kill_servers,
    pause_servers,
)

from .history import NORTH, PRIMARY, SITES, WAN, Fault, History, get_time
from .protection import SiteVerifier, run_verify, wait_until_protected
from .upgrade import Installation

SNAPSHOT_AGE_S = 2
HOLD_RANGE_S = (2, 8)
EXCESSIVE_SERVER_COUNT = 6
# Replicas compare their digests every 20 failure timeouts, which is 10 s with a core for each server.
COMPARISON_WAIT_S = 15
OVERWRITE_BYTES = 32 << 20
STORAGE_FAULTS = ("truncate", "overwrite", "corrupt", "swap", "roll_back", "empty_state", "roll_back_state", "flip_bit")
TABLE_BLOCK_BYTES = 4096
FAILED_CHECK_PATTERN = re.compile(r"CHECK\(.*\) failed|terminate called.*")


def empty_directory(directory: Path) -> None:
    for child in directory.iterdir():
        if child.is_dir():
            shutil.rmtree(child, ignore_errors=True)
        else:
            child.unlink(missing_ok=True)


class FaultInjector:
    def __init__(self, cluster: LocalCluster, history: History, seed: int, scratch_directory: Path) -> None:
        self._cluster = cluster
        self._history = history
        self._generator = random.Random(f"{seed} faults")
        self._scratch_directory = scratch_directory
        self._fault = Fault("", [], 0)  # The current one. A switch of roles may append others to the history meanwhile.
        self._pending_rounds: list[Callable[[str], None]] = []
        self._damaged_devices: list[tuple[Server, Path, int]] = []

    def _list_rounds(self) -> list[Callable[[str], None]]:
        outages = [self._kill_sites, self._kill_sites, self._cut_wan, self._stop_many_servers, self._remove_devices]
        return [self._inject_tolerated_faults] * 5 + outages

    def run_round(self) -> bool:
        """Inject the next fault and recover from it. Return whether full protection was regained."""
        if not self._pending_rounds:
            self._pending_rounds = self._list_rounds()
            self._generator.shuffle(self._pending_rounds)
        return self._run_round(self._pending_rounds.pop(), self._generator.choice([PRIMARY, PRIMARY, NORTH]))

    def upgrade_sites(self, installation: Installation, has_faults: bool) -> bool:
        """Upgrade one site after the other, in an order that the seed selects. Return whether both succeeded."""

        def upgrade_from_site(first_site: str) -> None:
            self._describe_fault("rolling upgrade, then that of the other site")
            self._hold_fault()
            for site in sorted(SITES, key=lambda site: site != first_site):
                if has_faults:
                    self._inject_faults_in_mixed_site(installation, site)
                installation.upgrade_site(site)
                time.sleep(COMPARISON_WAIT_S)
                installation.check_stores()

        return self._run_round(upgrade_from_site, self._generator.choice(SITES))

    def _inject_faults_in_mixed_site(self, installation: Installation, site: str) -> None:
        """`cluster up` starts the new program, so a server that restarts is upgraded."""
        first, second, third = self._choose_three_servers(site)
        self._describe_fault(f"upgrade {first.name} by a crash")
        kill_servers([first])
        self._cluster.start_cluster()
        for server in (first, second):
            destroy_device(self._choose_device("truncate", server))
        self._describe_fault(f"kill {third.name}")
        kill_servers([third])
        self._hold_fault()
        self._recover_cluster(installation.run_verify)

    def _run_round(self, inject_fault: Callable[[str], None], site: str) -> bool:
        fault = self._fault = Fault(site, [], get_time())
        self._history.faults.append(fault)
        try:
            inject_fault(site)
            self._recover_cluster()
            self._check_server_logs()
        except (TimeoutError, RuntimeError, ProcessLookupError) as error:
            fault.error = repr(error)
        fault.end_time = get_time()
        print(f"{fault.end_time - fault.start_time:5.1f} s  {fault.description}", flush=True)
        return fault.error is None

    def _describe_fault(self, description: str, *outages: str) -> None:
        self._fault.description += f"; {description}"
        self._fault.outages.extend(outages)

    def _hold_fault(self) -> None:
        time.sleep(self._generator.uniform(*HOLD_RANGE_S))

    def _recover_cluster(self, verify_site: SiteVerifier = run_verify) -> None:
        """Restart stopped servers, wait for repair, then replace the damaged devices with blank ones."""
        self._cluster.start_cluster()
        wait_until_protected(self._cluster, verify_site)
        if not self._damaged_devices:
            return
        names = {server.name for server, _, _ in self._damaged_devices}
        kill_servers([server for server in self._cluster.get_all_servers() if server.name in names])
        for _, device, size in self._damaged_devices:
            destroy_device(device)
            os.truncate(device, size)
        self._damaged_devices.clear()
        self._cluster.start_cluster()
        wait_until_protected(self._cluster, verify_site)

    def _check_server_logs(self) -> None:
        """`cluster up` restarts a server that has aborted, so only its log shows that."""
        for server in self._cluster.get_all_servers():
            if match := FAILED_CHECK_PATTERN.search(server.read_log()):
                raise RuntimeError(f"{server.name} has aborted: {match[0]}")

    def _choose_three_servers(self, site: str) -> list[Server]:
        """Half of the choices fall among the lowest ids, which host the first etcd members."""
        servers = self._cluster.get_servers(site)
        return self._generator.sample(servers[: self._generator.choice([7, len(servers)])], 3)

    def _prepare_storage_faults(self, first: Server, second: Server) -> list[Callable[[], None]]:
        kinds = self._generator.choices(STORAGE_FAULTS, k=2)
        if "swap" in kinds:
            return [self._prepare_swap(first, second)]
        steps = [self._prepare_storage_fault(kind, server) for kind, server in zip(kinds, (first, second))]
        time.sleep(SNAPSHOT_AGE_S)
        return steps

    def _inject_tolerated_faults(self, site: str) -> None:
        """Two devices or state directories, and one server."""
        first, second, third = self._choose_three_servers(site)
        for step in self._prepare_storage_faults(first, second):
            step()
        if self._generator.random() < 0.5:
            self._describe_fault(f"kill {third.name}")
            kill_servers([third])
            self._hold_fault()
        else:
            self._describe_fault(f"pause {third.name}")
            with pause_servers([third]):
                self._hold_fault()

    def _choose_device(self, kind: str, server: Server, needs_replacement: bool = True) -> Path:
        device = self._generator.choice(self._generator.choice([server.flash_devices, server.capacity_devices]))
        self._describe_fault(f"{kind} {server.name}/{device.name}")
        if needs_replacement:
            self._damaged_devices.append((server, device, device.stat().st_size))
        return device

    def _prepare_swap(self, first_server: Server, second_server: Server) -> Callable[[], None]:
        first, second = (self._choose_device("swap", server) for server in (first_server, second_server))

        def swap_devices() -> None:
            temporary = first.rename(first.with_suffix(".swapped"))
            second.rename(first)
            temporary.rename(second)

        return swap_devices

    def _prepare_storage_fault(self, kind: str, server: Server) -> Callable[[], None]:
        """Take the snapshot that a rollback needs, and return the function that does the damage."""
        snapshot = self._scratch_directory / f"snapshot-{len(self._history.faults)}-{server.name}"
        if kind == "flip_bit":
            return self._prepare_bit_flip(server)
        if kind.endswith("_state"):
            self._describe_fault(f"{kind} {server.name}")
            if kind == "roll_back_state":
                with pause_servers([server]):
                    subprocess.run(["cp", "-aT", "--sparse=always", server.state_directory, snapshot], check=False)
            return lambda: self._replace_state(server, snapshot)
        device = self._choose_device(kind, server, needs_replacement=kind != "roll_back")
        if kind == "truncate":
            return lambda: destroy_device(device)
        if kind == "roll_back":
            with pause_servers([server]):
                copy_sparse(device, snapshot)
            return lambda: self._roll_back_device(server, device, snapshot)
        return lambda: self._overwrite_device(device, keeps_header=kind == "corrupt")

    def _prepare_bit_flip(self, server: Server) -> Callable[[], None]:
        """A restart writes the store's recent keys to a table file. It also empties the caches that hide the damage."""
        self._describe_fault(f"flip a bit in the metadata store of {server.name}")
        kill_servers([server])
        self._cluster.start_cluster()

        def flip_bit() -> None:
            restarted_server = self._cluster.get_server(server.name)
            if is_running := is_process_running(restarted_server.pid):
                kill_servers([restarted_server])
            table_path = max(server.state_directory.glob("metadata/*.sst"), key=lambda path: path.stat().st_size)
            content = bytearray(table_path.read_bytes())
            offset = self._generator.randrange(self._generator.choice([TABLE_BLOCK_BYTES, len(content)])) % len(content)
            content[offset] ^= 1 << self._generator.randrange(8)
            table_path.write_bytes(content)
            if is_running:
                restarted_server.start_process()

        return flip_bit

    def _overwrite_device(self, device: Path, keeps_header: bool) -> None:
        with device.open("r+b") as file:
            if not keeps_header:
                file.write(self._generator.randbytes(OVERWRITE_BYTES))
                return
            for offset in range(1 << 20, OVERWRITE_BYTES, 50_000):
                file.seek(offset)
                file.write(self._generator.randbytes(1))

    def _stop_for_replacement(self, server: Server) -> contextlib.AbstractContextManager[None]:
        """Storage changes either under a server that then continues, or between a crash and a restart."""
        keeps_running = self._generator.random() < 0.5
        if not is_process_running(server.pid):
            return contextlib.nullcontext()
        if keeps_running:
            return pause_servers([server])
        self._describe_fault(f"restart {server.name}")
        kill_servers([server])
        return contextlib.nullcontext()

    def _roll_back_device(self, server: Server, device: Path, snapshot: Path) -> None:
        with self._stop_for_replacement(server):
            copy_sparse(snapshot, device)
        snapshot.unlink()

    def _replace_state(self, server: Server, snapshot: Path) -> None:
        with self._stop_for_replacement(server):
            empty_directory(server.state_directory)
            if snapshot.exists():
                copy_sparse(snapshot, server.state_directory)
                shutil.rmtree(snapshot)

    def _cut_wan(self, _: str) -> None:
        self._describe_fault("cut one WAN link, then both", WAN)
        self._cluster.cut_wan("--link", self._generator.randrange(2))
        self._hold_fault()
        self._cluster.cut_wan()
        self._hold_fault()
        self._hold_fault()
        self._cluster.heal_wan()

    def _kill_sites(self, site: str) -> None:
        """A cold start, with two devices or state directories that were damaged while the site was down."""
        sites = self._generator.choice([(site,), SITES])
        steps = self._prepare_storage_faults(*self._choose_three_servers(site)[:2])
        self._describe_fault(f"kill every server of {' and '.join(sites)}", *sites)
        kill_servers([server for name in sites for server in self._cluster.get_servers(name)])
        for step in steps:
            step()
        self._hold_fault()

    def _choose_many_servers(self, action: str, site: str) -> list[Server]:
        servers = self._generator.sample(self._cluster.get_servers(site), EXCESSIVE_SERVER_COUNT)
        self._describe_fault(f"{action} {' '.join(server.name for server in servers)}", site)
        return servers

    def _stop_many_servers(self, site: str) -> None:
        servers = self._choose_many_servers("pause, then kill half of", site)
        with pause_servers(servers[::2]):
            for server in servers[1::2]:
                server.send_signal(signal.SIGSTOP)
            self._hold_fault()
            kill_servers(servers[1::2])

    def _remove_devices(self, site: str) -> None:
        """More devices than the code tolerates disappear from running servers, and return intact."""
        servers = self._choose_many_servers("remove and return every device of", site)
        devices = [device for server in servers for device in server.flash_devices + server.capacity_devices]
        for device in devices:
            device.rename(device.with_suffix(".removed"))
        self._hold_fault()
        kill_servers([server for server in servers if is_process_running(server.pid)])
        for device in devices:
            device.with_suffix(".removed").rename(device)

    def destroy_primary(self) -> Fault:
        self._fault = Fault("destroy the primary", [PRIMARY], get_time())
        self._history.faults.append(self._fault)
        kill_servers(self._cluster.get_servers(PRIMARY))
        return self._fault

    def damage_north(self) -> None:
        first, second, third = self._generator.sample(self._cluster.get_servers(NORTH), 3)
        for server in (first, second):
            destroy_device(self._choose_device("truncate", server))
        self._describe_fault(f"kill {third.name}")
        kill_servers([third])
