"""Runs a test function in a new interpreter, in its own network, mount and process namespaces.

The tests change packet filters, mounts, signal handlers and limits, and load the C library. All of that, and every
process that a test has started, ends with its namespaces.
"""

import importlib
import os
import subprocess
import sys
import traceback
from pathlib import Path

from local_cluster import REPOSITORY
from verdict import BrokenPromiseError

BROKEN_PROMISE_STATUS = 10
TIMEOUT_S = 600
# In the temporary directory. It has one line about the exception that has ended the test.
FAILURE_FILE_NAME = "failure.txt"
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
    if result.returncode == 0:
        return
    failure_path = Path(temporary_directory, FAILURE_FILE_NAME)
    message = failure_path.read_text() if failure_path.exists() else f"exit status {result.returncode}"
    raise (BrokenPromiseError if result.returncode == BROKEN_PROMISE_STATUS else AssertionError)(message)


def describe_exception(error, module_name):
    frames = traceback.extract_tb(error.__traceback__)
    lines = [f"line {frame.lineno}" for frame in frames if Path(frame.filename).stem == module_name]
    return f"{', '.join(lines)}: {error!r}"


def run_test(module_name, function_name):
    failure_path = Path(os.environ["TMPDIR"], FAILURE_FILE_NAME)
    try:
        getattr(importlib.import_module(module_name), function_name)()
    except Exception as error:
        failure_path.write_text(describe_exception(error, module_name))
        if isinstance(error, BrokenPromiseError):
            sys.exit(BROKEN_PROMISE_STATUS)
        raise


if __name__ == "__main__":
    run_test(*sys.argv[1:])
