"""A running wait for a directory fails for a lost file outside it, which is older than a purged file in the directory
and has the same bytes. With --control the bytes differ.
"""

import random

from two_site_scenarios import CODE_4_3_SITES, damage_file, open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, known_issue, require_promise
from wait_scenarios import start_waits

DATASET = "/b/p/scan"
DIRECTORY, LOST_PATH = f"{DATASET}/run2", f"{DATASET}/run1/mask"
DEVICES = ("--flash-size", "128MiB", "--disk-size", "64MiB")


@known_issue
def test_wait_fails_for_unrelated_lost_duplicate():
    with open_cluster(base_options=CODE_4_3_SITES + DEVICES) as (cluster, _):
        cluster.run_command("mkdir", "-p", DATASET)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = random.randbytes(400_000)
        cluster.put_bytes(LOST_PATH, content)
        damage_file(cluster, content)
        cluster.run_command("admin", "record-lost", "--yes", LOST_PATH)
        cluster.put_bytes(f"{DIRECTORY}/mask", content[::-1] if IS_CONTROL else content)
        get_wait_results = start_waits(cluster, DIRECTORY)
        cluster.run_command("rm", f"{DIRECTORY}/mask")
        cluster.run_command("admin", "purge", "--yes", DIRECTORY)
        cluster.heal_wan()
        successes = get_wait_results()
        wait_until_remote_safe(cluster, path=DIRECTORY)
        require_promise(all(successes.values()), "the waits succeed, as a new one does", successes)
