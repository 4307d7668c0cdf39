"""A beamline with its own dataset_depth that is first written before North's site.toml lists it never replicates.

The steps are those of docs/operations.md, "Reload": add the beamline, reload, wait until `status` lists it, write.
North then fixes the default depth for the beamline, and refuses the right value for good.
With --control North is reloaded before the write.
"""

import time

from operator_scenarios import (
    SMALL_SITE,
    describe_result,
    open_cluster,
    read_server_log,
    require_success,
    run_client,
    start_server,
    stop_server,
)
from verdict import IS_CONTROL, require_promise

BEAMLINE = '\n[[beamlines]]\nname = "tomo"\ndataset_depth = 4\n'
FILE_PATH = "/tomo/p1/sample/scan1/frame.h5"


def add_beamline(cluster, site):
    with open(cluster.get_site_config(site), "a") as file:
        file.write(BEAMLINE)
    return run_client(cluster, "admin", "reload", site=site)


def wait_for_beamline(cluster, site):
    cluster.wait_for_status(
        lambda status: any(entry["name"] == "tomo" for entry in status["beamlines"]),
        "status lists the beamline",
        site,
        30,
    )


def test_beamline_depth_reloaded_at_primary_never_replicates():
    with open_cluster(*SMALL_SITE) as cluster:
        expected = (
            "the acknowledged file becomes remote-safe once both sites list the beamline, or the write is refused"
        )
        if IS_CONTROL:
            require_success(add_beamline(cluster, "north"))
            wait_for_beamline(cluster, "north")
        primary_reload = add_beamline(cluster, "primary")
        if primary_reload.returncode != 0:
            require_promise(True, expected, "the reload is refused: " + describe_result(primary_reload))
            return
        wait_for_beamline(cluster, "primary")
        time.sleep(2)
        write = run_client(cluster, "put", "-", FILE_PATH, stdin=b"frame" * 1000)
        if write.returncode != 0:
            require_promise(True, expected, "the write is refused: " + describe_result(write))
            return
        time.sleep(3)
        if not IS_CONTROL:
            print("reload at North:", describe_result(add_beamline(cluster, "north")))
        wait = run_client(cluster, "wait", FILE_PATH, "--remote-safe", "--timeout", 40)
        print("findings:", [finding["text"] for finding in cluster.get_status()["findings"]])
        stop_server(cluster, "north-07")
        server = start_server(cluster, "north-07")
        time.sleep(4)
        print(
            f"north-07 after a restart with that file: exit status {server.poll()}:",
            read_server_log(cluster, "north-07").splitlines()[-1],
        )
        require_promise(wait.returncode == 0, expected, "wait --remote-safe: " + describe_result(wait))
