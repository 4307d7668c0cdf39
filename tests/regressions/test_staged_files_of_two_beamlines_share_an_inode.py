"""A path reads and writes its own file, and different files have different inode numbers.

Beamlines b21 and i21 each have a staging dataset commissioning/processed with 3,000 files. For a pair of files with
one inode number, or else the first pair, one process keeps b21's file open while another reads i21's and appends to it.
--control names the second beamline i22.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASETS = [f"/{beamline}/commissioning/processed" for beamline in ("b21", "i22" if IS_CONTROL else "i21")]
FILE_COUNT = 3000
APPENDED_LINE = b"appended\n"


def make_content(store_path):
    return f"content of {store_path}\n".encode()


def fill_dataset(cluster, dataset):
    cluster.run_command("stage", dataset)
    with tempfile.TemporaryDirectory() as directory:
        for index in range(FILE_COUNT):
            Path(directory, f"f{index:04}").write_bytes(make_content(f"{dataset}/scan/f{index:04}"))
        cluster.run_command("put", "-r", directory, f"{dataset}/scan")


def list_paths_by_inode(mount, dataset):
    with os.scandir(mount.get_path(f"{dataset}/scan")) as entries:
        return {entry.inode(): f"{dataset}/scan/{entry.name}" for entry in entries}


def test_staged_files_of_two_beamlines_share_an_inode():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        for dataset in DATASETS:
            fill_dataset(cluster, dataset)
        listings = [list_paths_by_inode(mount, dataset) for dataset in DATASETS]
        shared_inodes = sorted(listings[0].keys() & listings[1].keys())
        first_path, second_path = (
            listing[shared_inodes[0]] if shared_inodes else min(listing.values()) for listing in listings
        )
        paths = [mount.get_path(first_path), mount.get_path(second_path)]
        comparison_status = subprocess.run(["cmp", "-s", *paths], timeout=60).returncode
        with open(paths[0], "ab"):
            read_content = subprocess.run(["cat", paths[1]], capture_output=True, timeout=60).stdout
            subprocess.run(["tee", "-a", paths[1]], input=APPENDED_LINE, stdout=subprocess.DEVNULL, timeout=60)
        got = (comparison_status, read_content, cluster.get_bytes(first_path), cluster.get_bytes(second_path))
        expected = (1, make_content(second_path), make_content(first_path), make_content(second_path) + APPENDED_LINE)
        require_promise(
            got == expected and not shared_inodes,
            f"0 shared inode numbers; (status of cmp, second file as read, first file, second file) = {expected}",
            f"{len(shared_inodes)} shared inode numbers; {got}",
        )
