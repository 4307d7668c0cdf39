"""Once the key records exceed one frame of 16 MiB, no new key reaches North and `key list` fails, for good."""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import make_key_variables
from stress_scenarios import log_step, open_cluster
from verdict import IS_CONTROL, require_promise

KEY_COUNT = 20 if IS_CONTROL else 280
DESCRIPTION = "x" * 63000  # A key record may have 64 KiB.


def test_many_keys_stop_key_replication():
    with open_cluster(flash_size="32MiB", disk_size="32MiB") as cluster:

        def create_key(_: int) -> int:
            arguments = ("key", "create", "--read", "/mx1", "--description", DESCRIPTION)
            return cluster.run_command(*arguments, expected_status=None).returncode

        with ThreadPoolExecutor(4) as pool:
            log_step(f"{list(pool.map(create_key, range(KEY_COUNT))).count(0)} of {KEY_COUNT} keys were accepted")
        if cluster.run_command("key", "create", "--read", "/", expected_status=None).returncode != 0:
            require_promise(True, "a key works at North or is refused", "refused")
            return
        key = cluster.run_json_command("key", "create", "--read", "/")
        for _ in range(30):
            result = cluster.run_command(
                "ls", "/", site="north", environment=make_key_variables(key), expected_status=None
            )
            if result.returncode == 0:
                break
            time.sleep(1)
        listing = cluster.run_command("key", "list", expected_status=None)
        require_promise(
            result.returncode == 0 and listing.returncode == 0,
            "a new key works at North within 30 s, and key list succeeds",
            f"North: {result.stderr.decode().strip() or 'ok'}, key list: {listing.stderr.decode().strip() or 'ok'}",
        )
