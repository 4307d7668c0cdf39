"""A 0.1.0 mount returns another file's bytes, and replaced bytes, for the files of a staging dataset.

Such a mount keeps running between steps 6 and 7 of the upgrade. The servers give it staged entries, each with
sequence 0, which it takes for the identity of an immutable file. With --control the mount runs the present program.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import local_cluster
from local_mount import open_mount
from operator_scenarios import NEW_PROGRAM, OLD_PROGRAM, SMALL_SITE, open_cluster, require_success, run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx/p/analysis"
FILE_COUNT = 24
FILE_SIZE = 1 << 20
DELAY_S = 10  # The mount caches names and attributes for 1 s.


def read_file(path):
    """Return None for an error, which the promise permits."""
    try:
        return path.read_bytes()
    except OSError:
        return None


def test_old_mount_returns_other_files_bytes_in_staging_dataset():
    with open_cluster(*SMALL_SITE, "--sites", 1) as cluster, contextlib.ExitStack() as cleanups:
        local_cluster.PALDERA = NEW_PROGRAM if IS_CONTROL else OLD_PROGRAM
        try:
            mount = cleanups.enter_context(open_mount(cluster))
        finally:
            local_cluster.PALDERA = NEW_PROGRAM
        require_success(run_client(cluster, "stage", DATASET))
        files = {f"{DATASET}/f{index:02}": os.urandom(FILE_SIZE) for index in range(FILE_COUNT)}
        for path, content in files.items():
            cluster.put_bytes(path, content)

        with ThreadPoolExecutor(8) as executor:
            results = dict(zip(files, executor.map(read_file, map(mount.get_path, files), timeout=90)))
        wrong_paths = [path for path in files if results[path] not in (None, files[path])]
        for path in wrong_paths[:3]:
            sources = [other for other in files if files[other] == results[path]]
            print(f"{path} returned the bytes of {sources or 'several files'}")

        replaced_path = f"{DATASET}/result"
        cluster.put_bytes(replaced_path, b"A" * FILE_SIZE)
        read_file(mount.get_path(replaced_path))
        cluster.put_bytes(replaced_path, b"B" * FILE_SIZE)
        time.sleep(DELAY_S)
        is_stale = read_file(mount.get_path(replaced_path)) not in (None, b"B" * FILE_SIZE)
        require_promise(
            not (bool(wrong_paths) or is_stale),
            "each read returns the file's own present bytes, or an error",
            f"{len(wrong_paths)} of {FILE_COUNT} files returned other bytes to 8 parallel readers; "
            f"a replaced file is stale after {DELAY_S} s: {is_stale}",
        )
