"""Runs a test function in a new interpreter, in its own network, mount and process namespaces.

The tests change packet filters, mounts, signal handlers and limits, and load the C library. All of that, and every
process that a test has started, ends with its namespaces.
"""

import importlib
import os
import subprocess
import sys

from local_cluster import REPOSITORY
from verdict import BrokenPromiseError

BROKEN_PROMISE_STATUS = 10
TIMEOUT_S = 600
UNSHARE_COMMAND = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
# The shell is process 1, which reaps the orphaned servers.
INIT_COMMAND = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]


def run_isolated(function, temporary_directory):
    variables = {"PYTHONPATH": os.pathsep.join(sys.path), "TMPDIR": str(temporary_directory)}
    variables["PALDERA_CLUSTER_PORTS"] = "10240-32000"
    command = [*UNSHARE_COMMAND, *INIT_COMMAND, sys.executable, "-u", __file__, function.__module__, function.__name__]
    result = subprocess.run(
        command, stdin=subprocess.DEVNULL, cwd=REPOSITORY, env=os.environ | variables, timeout=TIMEOUT_S
    )
    if result.returncode == BROKEN_PROMISE_STATUS:
        raise BrokenPromiseError("the captured output has the expected and the actual outcome")
    result.check_returncode()


if __name__ == "__main__":
    try:
        getattr(importlib.import_module(sys.argv[1]), sys.argv[2])()
    except BrokenPromiseError:
        sys.exit(BROKEN_PROMISE_STATUS)
