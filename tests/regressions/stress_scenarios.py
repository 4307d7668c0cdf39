"""A cluster with little space."""

import contextlib
import tempfile
import time
from pathlib import Path
from typing import Iterator

from local_cluster import LocalCluster, open_new_cluster

SMALL_CLUSTER_OPTIONS = {
    "--servers": 8,
    "--code": "4+3",
    "--flash-size": "64MiB",
    "--disk-size": "64MiB",
    "--disks-per-server": 2,
}


@contextlib.contextmanager
def open_cluster(**overrides: object) -> Iterator[LocalCluster]:
    """Run a cluster with SMALL_CLUSTER_OPTIONS. The keyword `disk_size` overrides `--disk-size`."""
    options = {**SMALL_CLUSTER_OPTIONS, **{"--" + name.replace("_", "-"): value for name, value in overrides.items()}}
    with tempfile.TemporaryDirectory(prefix="paldera-") as root, open_new_cluster(Path(root, "cluster")) as cluster:
        cluster.start_cluster(*[f"{name}={value}" for name, value in options.items()])
        yield cluster


def is_remote_safe(cluster: LocalCluster, path: str, timeout_s: int) -> bool:
    result = cluster.run_command("wait", path, "--remote-safe", "--timeout", timeout_s, expected_status=None)
    return result.returncode == 0


def log_step(message: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {message}", flush=True)
