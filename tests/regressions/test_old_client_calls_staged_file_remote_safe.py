"""`wait FILE --remote-safe` of the 0.1.0 command line succeeds for a staged file that North does not have.

The WAN is cut before the file is written. With --control the present command line asks.
"""

import os

from operator_scenarios import NEW_PROGRAM, OLD_PROGRAM, SMALL_SITE, open_cluster, require_success, run_client
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx/p/analysis/result.h5"


def test_old_client_calls_staged_file_remote_safe():
    with open_cluster(*SMALL_SITE) as cluster:
        require_success(run_client(cluster, "stage", "/mx/p/analysis"))
        cluster.cut_wan()
        program = NEW_PROGRAM if IS_CONTROL else OLD_PROGRAM
        write = run_client(cluster, "put", "-", FILE_PATH, stdin=os.urandom(100_000), program=program)
        wait = run_client(cluster, "wait", FILE_PATH, "--remote-safe", "--timeout", 5, program=program)
        read = run_client(cluster, "get", "--no-redirect", FILE_PATH, "-", site="north", timeout_s=30)
        require_promise(
            not (wait.returncode == 0 and read.returncode != 0),
            "wait fails while North lacks the file",
            f"exit status of put={write.returncode}, wait={wait.returncode}, get at North={read.returncode}",
        )
