#!/usr/bin/env python3
"""Lose a rack and two more disks of a local cluster under paced ingest, and print the report of `bench ingest`.

The rack is that of the etcd leader. Further options go to `paldera cluster up`.
"""

import argparse
import contextlib
import json
import os
import signal
import time

from local_cluster import destroy_device, list_child_pids, open_temporary_cluster

CLUSTER_OPTIONS = {"--sites": "1", "--servers": "40", "--racks": "8", "--shards": "64", "--failure-timeout": "500ms"}
LOAD_OPTIONS = ("--file-size", "256KiB", "--writers", "14", "--rate", "20MB/s", "--duration", "14s")
SECONDS_BEFORE_LOSS = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--silent", action="store_true", help="stop the processes, so that no connection is closed")
    options, cluster_options = parser.parse_known_args()
    with open_temporary_cluster(CLUSTER_OPTIONS, cluster_options) as cluster:
        status = cluster.wait_for_status(lambda status: status["domains"]["disks_after_rack_loss"] == 2, "it is spread")
        racks = {server["name"]: server["rack"] for server in status["servers"]}
        members = cluster.run_json_lines_command("admin", "etcd-members")
        rack = next(racks[member["server"]] for member in members if member["role"] == "leader")
        servers = cluster.get_servers()
        pids = [server.pid for server in servers if racks[server.name] == rack]
        pids += [child_pid for pid in pids for child_pid in list_child_pids(pid)]
        survivors = [server for server in servers if racks[server.name] != rack]
        with cluster.start_command("bench", "ingest", *LOAD_OPTIONS, "--json") as bench:
            time.sleep(SECONDS_BEFORE_LOSS)
            try:
                send_signal(pids, signal.SIGSTOP if options.silent else signal.SIGKILL)
                destroy_device(survivors[0].flash_devices[0])
                destroy_device(survivors[1].flash_devices[0])
                report = json.loads(bench.communicate()[0])
            finally:
                if options.silent:
                    send_signal(pids, signal.SIGKILL)
        print(json.dumps({"rack": rack, "had_manager": racks[status["manager"]] == rack, **report}))


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # An etcd member dies with its server.
            os.kill(pid, signal_number)


if __name__ == "__main__":
    main()
