"""`status`, the metrics and `fsck` say ok, and "survives any host and 2 disks", while etcd has lost its quorum.

The etcd directories of 4 of the 7 members are destroyed, as in docs/runbooks.md, "Lost etcd quorum".
The script then crashes one server to show what the site survives. With --control etcd is left alone.
"""

import contextlib
import json
import os
import shutil
import signal
import time
import urllib.request

import local_cluster
from operator_scenarios import SMALL_SITE, describe_result, open_cluster, read_server_pid, run_client, stop_server
from verdict import IS_CONTROL, require_promise

OBSERVATION_DURATION_S = 20


def test_status_is_ok_without_etcd_quorum():
    with open_cluster(*SMALL_SITE, "--sites", 1) as cluster:
        for index in range(16):
            cluster.put_bytes(f"/mx/p/d{index}/f", os.urandom(10_000))
        names = [member["server"] for member in cluster.run_json_lines_command("admin", "etcd-members")][:4]
        if not IS_CONTROL:
            etcd_pids = [pid for name in names for pid in local_cluster.list_child_pids(read_server_pid(cluster, name))]
            for pid in etcd_pids:
                os.kill(pid, signal.SIGSTOP)
            for name in names:
                shutil.rmtree(cluster.get_server(name).state_directory / "etcd", ignore_errors=True)
            for pid in etcd_pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        time.sleep(OBSERVATION_DURATION_S)
        members = run_client(cluster, "admin", "etcd-members", timeout_s=20)
        print("etcd-members:", describe_result(members))
        result = run_client(cluster, "status", "--json", timeout_s=20)
        status = json.loads(result.stdout) if result.returncode == 0 else {"health": "no answer", "manager": None}
        with urllib.request.urlopen(cluster.get_servers()[0].status_endpoint + "/metrics", timeout=20) as response:
            lines = response.read().decode().splitlines()
        print([line for line in lines if line.startswith(("paldera_health{", "paldera_manager", "paldera_survivable"))])
        print("fsck:", describe_result(run_client(cluster, "admin", "fsck", timeout_s=20)))
        stop_server(cluster, next(name for name in names if name != status["manager"]), signal.SIGKILL)
        verification = run_client(cluster, "verify", "/mx", timeout_s=20)
        require_promise(
            not (members.returncode != 0 and status["health"] == "ok"),
            "health is not ok while etcd has no quorum",
            f"has_quorum={members.returncode == 0}, health={status['health']}; after one server crash, "
            f"verify exits with {verification.returncode} (124: no answer in 20 s)",
        )
