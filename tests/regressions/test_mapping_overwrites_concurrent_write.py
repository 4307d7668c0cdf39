"""Write() and a shared mapping work together as on a local disk.

One process updates a counter in the first 8 bytes of a file through a shared mapping. Another writes 8-byte records to
other offsets of the same page with pwrite(), each once, with or without O_DIRECT. --control puts the records into the
next page.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
RECORD_COUNT = 500
FILE_COUNT = 5
FIRST_OFFSET = 8 + (PAGE_BYTES if IS_CONTROL else 0)
COUNTER_PROGRAM = """
import itertools, mmap, os, select, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
with mmap.mmap(descriptor, 0) as mapping:
    print("mapped", flush=True)
    for count in itertools.count():
        mapping[:8] = count.to_bytes(8, "little")
        if count % 100 == 0 and select.select([0], [], [], 0)[0]:
            break
os.close(descriptor)
"""


def write_records(path, open_flags=0):
    with open(os.open(path, os.O_RDWR | os.O_CREAT | open_flags, 0o666), "r+b", buffering=0) as file:
        file.truncate(2 * PAGE_BYTES)
        command = [sys.executable, "-c", COUNTER_PROGRAM, path]
        counter = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        counter.stdout.readline()
        for index in range(RECORD_COUNT):
            os.pwrite(file.fileno(), b"%08d" % index, FIRST_OFFSET + 8 * index)
        counter.communicate(b"\n", timeout=60)
        if counter.returncode != 0:
            raise RuntimeError(f"the counter process ended with exit_status={counter.returncode}, expected 0")
        os.fsync(file.fileno())


def count_lost_records(content):
    return sum(content[FIRST_OFFSET + 8 * index :][:8] != b"%08d" % index for index in range(RECORD_COUNT))


def check_records(open_flags):
    with tempfile.TemporaryDirectory() as local_directory:
        write_records(Path(local_directory, "table.dat"))
        if count_lost_records(Path(local_directory, "table.dat").read_bytes()) != 0:
            raise RuntimeError("the local disk has lost a record")
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", "/mx1/p1/analysis")
        cluster.run_command("mkdir", "/mx1/p1/raw")
        counts = {"/mx1/p1/analysis": 0, "/mx1/p1/raw": 0}
        for dataset in counts:
            for index in range(FILE_COUNT):
                store_path = f"{dataset}/table{index}.dat"
                write_records(mount.get_path(store_path), open_flags)
                counts[dataset] += count_lost_records(cluster.get_bytes(store_path))
        require_promise(
            not any(counts.values()), f"0 of {FILE_COUNT * RECORD_COUNT} records lost in each dataset", counts
        )


def test_mapping_overwrites_concurrent_write():
    check_records(open_flags=0)


def test_mapping_overwrites_direct_write():
    check_records(open_flags=os.O_DIRECT)
