"""Measures how long many new one-file datasets below one proposal take to become remote-safe.

It stores them with `put -r` twice, each time in a new cluster: with the WAN up, and during a cut. It then compares the
listing at North with what was stored. Options that this script does not know are passed to `paldera cluster up`.
"""

from __future__ import annotations

import argparse
import json
import tempfile
import time
from pathlib import Path

from local_cluster import LocalCluster, open_temporary_cluster

DEFAULT_CLUSTER_OPTIONS = {"--servers": "7", "--code": "4+3", "--flash-size": "4GiB", "--disk-size": "128GiB"}
TIMEOUT_S = 3600


def measure_tree(cluster: LocalCluster, tree: Path, dataset_count: int, is_cut: bool) -> dict[str, object]:
    proposal_path = "/tomo/p1"
    if is_cut:
        cluster.cut_wan()
    start_time = time.monotonic()
    cluster.run_command("put", "-r", tree, proposal_path, timeout_s=TIMEOUT_S)
    put_end_time = time.monotonic()
    cluster.heal_wan()
    cluster.wait_for_status(
        lambda status: status["backlog_event_count"] == 0 and status["shards_available"] == status["shards_total"],
        "the backlog is cleared",
        timeout_s=TIMEOUT_S,
    )
    end_time = time.monotonic()
    entries = cluster.run_json_lines_command("ls", "-r", proposal_path, site="north", timeout_s=TIMEOUT_S)
    north_file_count = sum(entry["type"] == "file" for entry in entries)
    if north_file_count != dataset_count:
        raise RuntimeError(f"North has {north_file_count} files, expected {dataset_count}")
    return {
        "cut": is_cut,
        "dataset_count": dataset_count,
        "put_s": round(put_end_time - start_time, 1),
        "replication_after_put_s": round(end_time - put_end_time, 1),
    }


def measure_new_datasets() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--datasets", type=int, default=100_000)
    parser.add_argument("--file-bytes", type=int, default=8)
    arguments, cluster_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="paldera-tree-") as root:
        for index in range(arguments.datasets):
            Path(root, f"d{index}").mkdir()
            Path(root, f"d{index}", "f").write_bytes(b"x" * arguments.file_bytes)
        for is_cut in (False, True):
            with open_temporary_cluster(DEFAULT_CLUSTER_OPTIONS, cluster_options) as cluster:
                print(json.dumps(measure_tree(cluster, Path(root), arguments.datasets, is_cut)), flush=True)


if __name__ == "__main__":
    measure_new_datasets()
