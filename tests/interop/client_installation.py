"""Installs the current versions of client programs from conda-forge, once for each checkout."""

import fcntl
import shutil
import subprocess
import time

from local_cluster import REPOSITORY
from prerequisites import report_missing_prerequisite

# By their directory in build/.
CONDA_PACKAGES = {
    "s3-clients": ["awscli>=2", "boto3>=1.36", "h5py", "rclone", "s3fs>=2025", "s5cmd"],
    "analysis-clients": ["nexusformat", "xarray", "zarr>=3"],
}
INSTALL_TIMEOUT_S = 300


def run_micromamba(prefix, timeout_s):
    if not shutil.which("micromamba"):
        report_missing_prerequisite(f"installing {prefix.name} from conda-forge needs micromamba")
    shutil.rmtree(prefix, ignore_errors=True)
    command = ["micromamba", "create", "-y", "-q", "-p", prefix, "-c", "conda-forge", *CONDA_PACKAGES[prefix.name]]
    try:
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_s)
    except subprocess.TimeoutExpired:
        report_missing_prerequisite(f"micromamba did not install {prefix.name} within {INSTALL_TIMEOUT_S} s")
    if result.returncode != 0:
        report_missing_prerequisite(f"micromamba could not install {prefix.name}: {result.stderr[-300:]}")


def install_current_clients(name):
    """Return the directory of the programs, or call report_missing_prerequisite() if they cannot be installed."""
    # The wait for the lock counts, so that workers do not spend one timeout after another on a stalled download.
    deadline = time.monotonic() + INSTALL_TIMEOUT_S
    prefix = REPOSITORY / "build" / name
    prefix.parent.mkdir(exist_ok=True)
    with open(f"{prefix}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (prefix / "complete").exists():
            run_micromamba(prefix, max(deadline - time.monotonic(), 0))
            (prefix / "complete").touch()
    return prefix / "bin"
