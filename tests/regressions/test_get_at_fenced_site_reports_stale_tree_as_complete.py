"""At a fenced former primary, `get -r`, `verify` and `manifest export` call a tree complete that lacks datasets.

North is promoted and stores a new dataset in the proposal. The former primary returns and is fenced: `stat` of the
new file exits with 4 there. `--control` runs the three commands at North after the promotion.
"""

import json

from client_scenarios import open_cluster, read_tree
from local_cluster import kill_servers, wait_until
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"


def test_get_at_fenced_site_reports_stale_tree_as_complete():
    with open_cluster() as (cluster, work_directory):
        cluster.put_bytes(f"{PROPOSAL}/scan1/a.h5", b"before the loss")
        cluster.run_command("finish", f"{PROPOSAL}/scan1")
        cluster.run_command("wait", "/", "--remote-safe", "--timeout", "60")
        kill_servers(cluster.get_servers("primary"))
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        cluster.put_bytes(f"{PROPOSAL}/scan2/b.h5", b"after the promotion", site="north")
        cluster.start_cluster()
        wait_until(
            lambda: cluster.run_command("stat", f"{PROPOSAL}/scan2/b.h5", expected_status=None).returncode == 4,
            "the former primary is fenced",
            60,
        )
        options = {"site": "north" if IS_CONTROL else "primary", "expected_status": None}
        download = cluster.run_command("get", "-r", PROPOSAL, work_directory, "--json", **options)
        verification = cluster.run_command("verify", PROPOSAL, "--json", **options)
        manifest = cluster.run_command("manifest", "export", PROPOSAL, **options)
        print(download.stdout.decode(), verification.stdout.decode(), manifest.stdout.decode(), sep="")
        tree = read_tree(work_directory)
        is_wrong = [
            download.returncode == 0 and "scan2/b.h5" not in tree,
            verification.returncode == 0 and json.loads(verification.stdout)["file_count"] != 2,
            manifest.returncode == 0 and b"scan2/b.h5" not in manifest.stdout,
        ]
        statuses = [result.returncode for result in (download, verification, manifest)]
        require_promise(
            not any(is_wrong),
            "scan2/b.h5 is included, or the exit status is 4",
            f"exit statuses of get, verify and manifest export {statuses}, entries={sorted(tree)}",
        )
