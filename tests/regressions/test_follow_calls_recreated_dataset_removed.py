"""After `rm -r DATASET` and `mkdir DATASET`, the feed, `paldera follow` and the Python package say that the dataset was
removed, although `stat` shows it open. --control leaves the earlier dataset of that name out."""

import subprocess
import threading
import time

import paldera
from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan7"


def test_follow_calls_recreated_dataset_removed():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.run_command("mkdir", "/mx1/p1")
        if not IS_CONTROL:
            cluster.put_bytes(f"{DATASET}/bad.h5", b"failed scan")
            cluster.run_command("rm", "-r", DATASET)
        cluster.run_command("mkdir", DATASET)
        print(cluster.run_command("stat", DATASET).stdout.decode())
        connection = paldera.Connection(get_endpoint(cluster), **get_admin_key(cluster))
        python_outcomes = []

        def follow_with_python():
            try:
                paths = [event.path for event in paldera.follow(DATASET, connection=connection)]
                python_outcomes.append("complete" if f"{DATASET}/good.h5" in paths else "incomplete")
            except paldera.PalderaError as error:
                python_outcomes.append(f"PalderaError({error.status}, {error})")

        thread = threading.Thread(target=follow_with_python, daemon=True)
        thread.start()
        follower = cluster.start_command("follow", DATASET, stderr=subprocess.STDOUT)
        time.sleep(3)
        cluster.put_bytes(f"{DATASET}/good.h5", b"repeated scan")
        cluster.run_command("finish", DATASET)
        output = follower.communicate(timeout=60)[0].decode()
        thread.join(60)
        holds = follower.returncode == 0 and "good.h5" in output and python_outcomes == ["complete"]
        got = f"follow exit status {follower.returncode} ({output.splitlines()[-1]}), Python {python_outcomes}"
        require_promise(holds, "both followers report good.h5 and end at the finish", got)
