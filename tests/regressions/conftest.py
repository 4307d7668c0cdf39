"""Each test here reproduces one bug on a cluster of its own, and takes no fixtures. isolated_run.py runs it."""

import os
import tempfile

import pytest

from client_installation import require_current_clients
from prerequisites import report_missing_prerequisite


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    # It imports verdict, which reads a variable that pytest_configure() sets after this file is loaded.
    from isolated_run import run_isolated

    if os.geteuid() != 0:
        report_missing_prerequisite("creating namespaces needs root")
    if pyfuncitem.get_closest_marker("needs_current_clients"):
        require_current_clients("s3-clients")
    with tempfile.TemporaryDirectory(prefix="paldera-regression-") as directory:
        os.chmod(directory, 0o1777)  # Some tests run programs as other users.
        run_isolated(pyfuncitem.obj, directory)
    return True
