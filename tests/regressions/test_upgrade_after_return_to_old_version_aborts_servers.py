"""A server that returned to the previous release still counts as a server of the newest format.

Four servers are upgraded as a trial and then returned to the previous release. The later rolling upgrade changes the
site's format while those four still run that release, and they abort together.
With --control the trial is left out.
"""

import shutil
import subprocess
import time

from local_cluster import wait_until
from operator_scenarios import (
    NEW_PROGRAM,
    OLD_PROGRAM,
    SMALL_SITE,
    describe_result,
    get_server_directory,
    install_program,
    list_server_names,
    open_cluster,
    read_server_log,
    require_success,
    run_client,
    start_server,
    stop_server,
    upgrade_servers,
    wait_until_protected,
)
from verdict import IS_CONTROL, require_promise

TRIAL_SERVER_COUNT = 4
DATASET_COUNT = 24


def start_maintenance(cluster, name):
    """Repeat the request while replicas are incomplete. `status` omits those of the shards that old servers lead."""

    def request_maintenance():
        result = run_client(cluster, "admin", "maintenance", "start", name)
        return None if b"complete replicas" in result.stderr else result

    require_success(wait_until(request_maintenance, "each shard's replicas are complete"))


def return_to_old_program(cluster, name):
    start_maintenance(cluster, name)
    stop_server(cluster, name)
    shutil.rmtree(get_server_directory(cluster, name) / "state/metadata")
    install_program(cluster, name, OLD_PROGRAM)
    start_server(cluster, name)
    time.sleep(2)
    wait_until_protected(cluster)
    require_success(run_client(cluster, "admin", "maintenance", "end", name))
    time.sleep(2)


def test_upgrade_after_return_to_old_version_aborts_servers():
    with open_cluster(*SMALL_SITE, "--sites", 1, program=OLD_PROGRAM) as cluster:
        names = list_server_names(cluster)
        for index in range(DATASET_COUNT):
            require_success(run_client(cluster, "put", "-", f"/mx/p/d{index}/f", stdin=b"%d" % index * 1000))
        if not IS_CONTROL:
            require_success(upgrade_servers(cluster, names[-TRIAL_SERVER_COUNT:]))
            for name in names[-TRIAL_SERVER_COUNT:]:
                return_to_old_program(cluster, name)

        for name in names:
            install_program(cluster, name, NEW_PROGRAM)
        cluster.start_command(
            "bench", "ingest", "--file-size", "4KiB", "--writers", 2, "--duration", "60s", stderr=subprocess.DEVNULL
        )
        upgrade = run_client(cluster, "admin", "restart", "--if-changed", "--timeout", "60s")
        print("admin restart --if-changed:", describe_result(upgrade, 900))
        aborted_names = [name for name in names if "CHECK(" in read_server_log(cluster, name)]
        for name in aborted_names:
            print(name, read_server_log(cluster, name).splitlines()[-2:])
        write = run_client(cluster, "put", "-", "/mx/p/after/f", stdin=b"x" * 1000, timeout_s=15)
        read = run_client(cluster, "verify", "/mx", timeout_s=15)
        print("put:", describe_result(write), "\nverify:", describe_result(read))
        require_promise(
            not aborted_names,
            "no server aborts in the rolling upgrade, and the site keeps serving",
            f"aborted servers={aborted_names}, exit status of restart={upgrade.returncode}, "
            f"put={write.returncode}, verify={read.returncode} (124: no answer in 15 s)",
        )
