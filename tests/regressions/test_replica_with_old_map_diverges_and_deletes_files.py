"""A server that is paused during the reload of a beamline's dataset_depth later deletes acknowledged files.

Its replicas apply the shard log with their own, older cluster map, and so refuse directory renames that the leader
committed. The server then leads its shards again, finds the segments of later files unreferenced and deletes their
chunks on all servers. The reload follows docs/operations.md: the beamline is written after `status` lists it.

When the server resumes, the two sources of the map, the manager and etcd, are delayed by 0.4 s (less than
failure_timeout), so that the log arrives before the map. With --control the reload is done before the pause.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import local_cluster
from operator_scenarios import (
    SMALL_SITE,
    describe_result,
    list_server_names,
    open_cluster,
    read_server_log,
    require_success,
    run_client,
    wait_until_protected,
)
from verdict import IS_CONTROL, require_promise

DATASET_COUNT = 40
MAX_ROUND_COUNT = 5
LAST_ROUND_START_S = 170
MAP_DELAY_S = 0.4


def add_beamline(cluster, beamline):
    for site in reversed(list(cluster.read_description()["sites"])):
        with open(cluster.get_site_config(site), "a") as file:
            file.write(f'\n[[beamlines]]\nname = "{beamline}"\ndataset_depth = 2\n')
        require_success(run_client(cluster, "admin", "reload", site=site))
        cluster.wait_for_status(
            lambda status: any(entry["name"] == beamline for entry in status["beamlines"]),
            "status lists the beamline",
            site,
            30,
        )
    time.sleep(1)


def list_map_source_pids(cluster):
    etcd_pids = [pid for server in cluster.get_servers() for pid in local_cluster.list_child_pids(server.pid)]
    return [cluster.get_server(cluster.get_status()["manager"]).pid, *etcd_pids]


def run_round(cluster, executor, beamline):
    """Return the wrong answers that were seen, and the acknowledged files that stay unreadable."""
    names = list_server_names(cluster)
    manager = cluster.get_status()["manager"]
    victim = names[(names.index(manager) + len(names) // 2) % len(names)]  # It shares no shard with the manager.
    datasets = [f"/{beamline}/p{index}" for index in range(DATASET_COUNT)]
    files = {}

    def write_first_take(dataset):
        cluster.put_bytes(f"{dataset}/scan/frame", b"first take")
        require_success(run_client(cluster, "mv", f"{dataset}/scan", f"{dataset}/take1"))
        files[f"{dataset}/take1/frame"] = b"first take"

    def write_second_take(dataset):
        content = os.urandom(100_000)
        cluster.put_bytes(f"{dataset}/scan/frame", content)
        files[f"{dataset}/scan/frame"] = content

    def read_files():
        results = executor.map(lambda path: run_client(cluster, "get", path, "-", timeout_s=15), files)
        return {path: result for path, result in zip(files, results) if result.stdout != files[path]}

    if IS_CONTROL:
        add_beamline(cluster, beamline)
    with local_cluster.pause_servers([cluster.get_server(victim)]):
        cluster.wait_for_status(
            lambda status: any(entry["state"] == "down" for entry in status["servers"]),
            "the server is down",
            timeout_s=30,
        )
        if not IS_CONTROL:
            add_beamline(cluster, beamline)
        for write_take in (write_first_take, write_second_take):
            list(executor.map(write_take, datasets))
            cluster.wait_until_drained()  # Each take then has a sealed segment of its own.
        delayed_pids = list_map_source_pids(cluster)
        for pid in delayed_pids:
            os.kill(pid, signal.SIGSTOP)
    time.sleep(MAP_DELAY_S)
    for pid in delayed_pids:
        os.kill(pid, signal.SIGCONT)

    wrong_answers = {}
    deadline = time.monotonic() + 16
    while time.monotonic() < deadline:
        wrong_answers |= {path: result for path, result in read_files().items() if result.returncode in (0, 3)}
    print(f"{victim} discarded {read_server_log(cluster, victim).count('discards its replica')} diverged replicas")
    return wrong_answers, read_files()


def move_manager(cluster):
    """The next round then pauses another server."""
    manager = wait_until_protected(cluster)["manager"]
    for action in ("start", "end"):
        run_client(cluster, "admin", "maintenance", action, manager)
    time.sleep(7)  # Its shards return to it.


def test_replica_with_old_map_diverges_and_deletes_files():
    start_time = time.monotonic()
    with open_cluster(*SMALL_SITE, "--sites", 1) as cluster, ThreadPoolExecutor(4) as executor:
        for round_index in range(1 if IS_CONTROL else MAX_ROUND_COUNT):
            wrong_answers, lost_files = run_round(cluster, executor, f"beamline{round_index}")
            if wrong_answers or lost_files or time.monotonic() - start_time > LAST_ROUND_START_S:
                break
            move_manager(cluster)
        for path, result in [*list(wrong_answers.items())[:4], *list(lost_files.items())[:2]]:
            print(f"get {path}:", describe_result(result))
        print("lost-files:", describe_result(run_client(cluster, "admin", "lost-files")))
        print("fsck:", describe_result(run_client(cluster, "admin", "fsck"), 600))
        print("findings:", [finding["text"] for finding in cluster.get_status()["findings"]])
        require_promise(
            not bool(wrong_answers or lost_files),
            "every acknowledged file returns its bytes",
            f"{len(wrong_answers)} paths returned other bytes or did not exist, and {len(lost_files)} files "
            f"stay unreadable with all servers up (round {round_index + 1})",
        )
