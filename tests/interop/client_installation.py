"""The client programs from conda-forge that `make test-clients` installs."""

from local_cluster import REPOSITORY
from prerequisites import report_missing_prerequisite


def require_current_clients(name):
    """Return the directory of the programs of NAME.txt, or call report_missing_prerequisite()."""
    prefix = REPOSITORY / "build" / name
    if not (prefix / "complete").exists():
        report_missing_prerequisite(f"{prefix} is not installed; `make test-clients` needs micromamba")
    return prefix / "bin"
