"""A rolling upgrade of both sites from an older program, under load. No operation may fail."""

from __future__ import annotations

import os
import shutil
import subprocess
from pathlib import Path
from typing import Sequence

from local_cluster import PALDERA, LocalCluster, is_process_running, make_environment

from .history import SITES
from .protection import RECOVERY_TIMEOUT_S

DAMAGE_MESSAGES = ("differs from that of another replica", "discards its replica", "has failed, and is reopened")


def install_program(source: Path, installed_path: Path) -> None:
    """Replace the file as a package manager does, so that running processes keep their program."""
    installed_path.parent.mkdir(parents=True, exist_ok=True)
    Path(shutil.copy(source, installed_path.with_suffix(".new"))).rename(installed_path)


class Installation:
    """The installed program of the servers and of each site's clients. All are `old_program` at first."""

    def __init__(self, cluster: LocalCluster, old_program: Path, directory: Path) -> None:
        self._cluster = cluster
        self._server_program = directory / "servers/paldera"
        self.client_programs = {site: directory / f"{site}-clients/paldera" for site in SITES}
        for installed_path in (self._server_program, *self.client_programs.values()):
            install_program(old_program, installed_path)

    def start_cluster(self, *options: str) -> None:
        command: Sequence[str | Path] = [self._server_program, "cluster", "up", self._cluster.directory, *options]
        subprocess.run(command, env=make_environment(None), stdout=subprocess.DEVNULL, check=True)

    def run_verify(self, cluster: LocalCluster, site: str) -> subprocess.CompletedProcess[bytes]:
        """With the site's installed client, because a new one can need methods that an old server lacks."""
        program = self.client_programs[site]
        command: list[str | Path] = [program, "--config", cluster.get_client_config(site), "verify", "/", "--json"]
        command.append("--replicated-prefix")
        return subprocess.run(command, env=make_environment(None), capture_output=True, timeout=RECOVERY_TIMEOUT_S)

    def upgrade_site(self, site: str) -> None:
        """Upgrade the servers, then the command line. Running mounts and followers keep the old program."""
        servers = self._cluster.get_all_servers()
        install_program(PALDERA, self._server_program)
        # A server that has restarted after a fault already runs PALDERA.
        old_count = sum(
            not os.path.samefile(f"/proc/{item.pid}/exe", PALDERA) for item in self._cluster.get_servers(site)
        )
        steps = self._cluster.run_json_lines_command("admin", "restart", "--if-changed", site=site)
        restart_count = sum(step["state"] == "restarted" for step in steps)
        if restart_count != old_count:
            raise RuntimeError(
                f"admin restart --if-changed restarted {restart_count} servers of {site}, not {old_count}"
            )
        install_program(PALDERA, self.client_programs[site])
        if ended_names := [server.name for server in servers if not is_process_running(server.pid)]:
            raise RuntimeError(f"the servers {ended_names} have ended during the upgrade of {site}")

    def check_stores(self) -> None:
        """Raise RuntimeError for a sign of damage. No fault may have damaged a state directory yet."""
        for server in self._cluster.get_all_servers():
            for line in server.read_log().splitlines():
                if any(message in line for message in DAMAGE_MESSAGES):
                    raise RuntimeError(f"{server.name} has logged: {line}")
        for site in SITES:
            status = self._cluster.get_status(site)
            if status["quarantined_chunk_count"] or status["diverged_dataset_count"]:
                raise RuntimeError(f"{site} has quarantined chunks or diverged datasets: {status}")
