"""`admin server add` accepts a server of the previous release at a site that has the newest format.

The site falls back to the older format, the server is seeded with newer state and leads shards, and it answers
"does not exist" for acknowledged files of staging datasets while `status` says ok.
With --control the added server runs the present program.
"""

import os
import time

from operator_scenarios import (
    NEW_PROGRAM,
    OLD_PROGRAM,
    SMALL_SITE,
    configure_new_server,
    describe_result,
    install_program,
    open_cluster,
    require_success,
    run_client,
    start_server,
)
from verdict import IS_CONTROL, require_promise

DATASET_COUNT = 40
NEW_SERVER = "primary-08"
OBSERVATION_DURATION_S = 50


def find_wrong_answers(cluster, files):
    """An error other than "not found" (exit status 3) is no wrong answer."""
    results = {path: run_client(cluster, "get", path, "-", timeout_s=10) for path in files}
    return {
        path: result
        for path, result in results.items()
        if result.returncode == 3 or (result.returncode == 0 and result.stdout != files[path])
    }


def test_old_version_server_added_to_site_hides_files():
    with open_cluster(*SMALL_SITE, "--sites", 1) as cluster:
        files = {f"/mx/p/s{index}/result.h5": os.urandom(20_000) for index in range(DATASET_COUNT)}
        for path, content in files.items():
            require_success(run_client(cluster, "stage", path.rpartition("/")[0]))
            require_success(run_client(cluster, "put", "-", path, stdin=content))
        configure_new_server(cluster, NEW_SERVER, 9)
        install_program(cluster, NEW_SERVER, NEW_PROGRAM if IS_CONTROL else OLD_PROGRAM)
        server = start_server(cluster, NEW_SERVER)
        try:
            print(
                "server add:",
                describe_result(run_client(cluster, "admin", "server", "add", NEW_SERVER, "--timeout", 30)),
            )
            deadline = time.monotonic() + OBSERVATION_DURATION_S
            while not (wrong_answers := find_wrong_answers(cluster, files)) and time.monotonic() < deadline:
                time.sleep(2)
            wrong_answers = find_wrong_answers(cluster, files) or wrong_answers
            for path, result in list(wrong_answers.items())[:1]:
                print("get:", describe_result(result))
                print("ls of its dataset:", describe_result(run_client(cluster, "ls", path.rpartition("/")[0])))
            print("verify /mx:", describe_result(run_client(cluster, "verify", "/mx")))
            print("stage:", describe_result(run_client(cluster, "stage", "/mx/p/another")))
            status = cluster.get_status()
        finally:
            server.kill()
            server.wait()
        require_promise(
            not wrong_answers,
            "the server is refused, or every acknowledged file is still found",
            f"{len(wrong_answers)} of {len(files)} acknowledged files do not exist, health={status['health']}",
        )
        assert status["format_version"] == 7
