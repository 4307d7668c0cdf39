"""`follow --output-directory` silently omits what was renamed into its key's grant more than `history_retention` ago.

A job writes to work/ and publishes by renaming into public/. A visitor with a read grant for public/ mirrors the
dataset later: after 24 h by default, here after 1 min. Only a directory may be an error. --control follows at once.
"""

import time

from client_scenarios import open_cluster, read_tree
from guard_scenarios import create_key, run_with_key
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan7"
EXPIRY_WAIT_S = 80
FILES = {"empty": b"", "first.h5": b"first", "second.h5": b"second"}


def test_follow_skips_files_of_old_rename_into_grant():
    with open_cluster("--sites=1") as (cluster, output_directory):
        cluster.stop_cluster()
        cluster.replace_setting("primary", "history_retention", "1m")
        cluster.start_cluster()
        cluster.run_command("mkdir", "-p", f"{DATASET}/public")
        cluster.put_bytes(f"{DATASET}/public/inner/file", b"inner")
        cluster.run_command("mv", f"{DATASET}/public/inner", f"{DATASET}/public/renamed")
        cluster.put_bytes(f"{DATASET}/work/tree/file", b"tree")
        cluster.run_command("mv", f"{DATASET}/work/tree", f"{DATASET}/public/tree")
        for name, content in FILES.items():
            cluster.put_bytes(f"{DATASET}/work/{name}", content)
            cluster.run_command("mv", f"{DATASET}/work/{name}", f"{DATASET}/public/{name}")
        cluster.run_command("finish", DATASET)
        key = create_key(cluster, "--read", f"{DATASET}/public")
        time.sleep(0 if IS_CONTROL else EXPIRY_WAIT_S)
        result = run_with_key(cluster, key, "follow", DATASET, "--output-directory", output_directory)
        print(result.stdout.decode())
        files = {name: data for name, data in read_tree(output_directory / "public").items() if data is not None}
        errors = result.stderr.decode().splitlines()
        is_tree_reported = result.returncode == 1 and any("public/tree" in line for line in errors)
        require_promise(
            (files.pop("tree/file", None) == b"tree" or is_tree_reported)
            and files == FILES | {"renamed/file": b"inner"}
            and not any("public/renamed" in line for line in errors),
            "all files, and the directory or an error that names it",
            f"exit status {result.returncode}, standard error {errors}, files {files}",
        )
