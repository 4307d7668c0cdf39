"""Decides from outside whether both sites have their full protection."""

from __future__ import annotations

import subprocess
import time
from typing import Any, Callable

from local_cluster import LocalCluster, awaits_shard_replicas

from .history import SITES

RECOVERY_TIMEOUT_S = 300
SiteVerifier = Callable[[LocalCluster, str], "subprocess.CompletedProcess[bytes]"]


def is_protected(status: Any) -> bool:
    return bool(
        status["degraded_segment_count"] == status["servers_reconciling"] == 0
        and status["servers_up"] == status["servers_total"]
        and status["shards_available"] == status["shards_total"]
        and not awaits_shard_replicas(status)
    )


def is_verified(result: subprocess.CompletedProcess[bytes]) -> bool:
    return result.returncode == 0 and b'"damaged_cell_count": 0' in result.stdout


def run_verify(cluster: LocalCluster, site: str) -> subprocess.CompletedProcess[bytes]:
    return cluster.run_command("verify", "/", "--json", "--replicated-prefix", site=site, expected_status=None)


def wait_until_protected(cluster: LocalCluster, verify_site: SiteVerifier = run_verify) -> None:
    """Status reports only known damage, so `verify` first reads every cell and reports the rest."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    for site in SITES:
        while True:
            result = verify_site(cluster, site)
            cluster.wait_for_status(is_protected, f"{site} is protected", site, deadline - time.monotonic())
            if is_verified(result):
                break
            if time.monotonic() > deadline:
                raise TimeoutError(f"verify at {site}: {result.stdout[-500:]!r} {result.stderr[-500:]!r}")
            time.sleep(0.5)
