"""Followers that stay connected to the former primary through a promotion and `admin rejoin` silently miss later files.

The rejoin renumbers the dataset's events, and does not repeat renames. Each follower continues after the last number of
the discarded history, and ends normally at the finish. A follower that fails with an error passes.
--control has no unreplicated renames, so that the numbers happen to stay the same.
"""

import subprocess
import tempfile
import threading
import time
from pathlib import Path

import paldera
from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, open_response, read_feed_messages
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan7"
LATER_NAMES = ["later_1.h5", "later_2.h5", "later_3.h5"]


def list_feed_events(cluster, site):
    response = open_response(get_endpoint(cluster, site), get_admin_key(cluster), "GET", DATASET, {"paldera-feed": ""})
    return [
        (data["sequence"], name, data["path"]) for name, data in read_feed_messages(response, 3) if "sequence" in data
    ]


def test_followers_skip_files_after_rejoin():
    with open_cluster() as cluster, tempfile.TemporaryDirectory() as output_directory:
        cluster.run_command("mkdir", "/mx1")
        cluster.put_bytes(f"{DATASET}/first.h5", b"first")
        cluster.run_command("wait", "--remote-safe", "/")
        python_paths, python_errors = [], []

        def follow_with_python():
            connection = paldera.Connection(get_endpoint(cluster), **get_admin_key(cluster))
            try:
                for event in paldera.follow(DATASET, connection=connection):
                    python_paths.append(event.path)
            except paldera.PalderaError as error:
                python_errors.append(error)

        thread = threading.Thread(target=follow_with_python, daemon=True)
        thread.start()
        follower = cluster.start_command(
            "follow", DATASET, "--output-directory", output_directory, stderr=subprocess.STDOUT
        )
        time.sleep(1)

        cluster.cut_wan()
        for index in range(3):
            path = f"{DATASET}/unreplicated_{index}.h5"
            cluster.put_bytes(path if IS_CONTROL else f"{path}.tmp", b"unreplicated %d" % index)
            if not IS_CONTROL:
                cluster.run_command("mv", f"{path}.tmp", path)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["role"] == "fenced", "the former primary is fenced", timeout_s=60)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", timeout_s=100)
        for name in LATER_NAMES:
            cluster.put_bytes(f"{DATASET}/{name}", name.encode(), site="north")
        cluster.run_command("wait", "--remote-safe", "/", "--timeout", 60, site="north")
        events = {site: list_feed_events(cluster, site) for site in ("primary", "north")}
        print(f"a new follower's events at the former primary: {events['primary']}\nat North: {events['north']}")
        cluster.run_command("finish", DATASET, site="north")
        print(follower.communicate(timeout=60)[0].decode())
        thread.join(60)

        python_missing = [name for name in LATER_NAMES if f"{DATASET}/{name}" not in python_paths]
        mirror_missing = [name for name in LATER_NAMES if not Path(output_directory, name).exists()]
        holds = (python_errors or not python_missing) and (follower.returncode != 0 or not mirror_missing)
        got = (
            f"Python raised {python_errors} and missed {python_missing}; `follow --output-directory` exited with"
            f" {follower.returncode} and missed {mirror_missing}; new feeds equal at both sites:"
            f" {events['primary'] == events['north']}"
        )
        require_promise(holds and events["primary"] == events["north"], "every file or an error, and equal feeds", got)
