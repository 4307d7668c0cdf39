"""`put` exits with 0 and publishes a mix of versions of a file that another process changes through a shared mapping.

The writer fills the whole file with one byte value after another, from front to back, as a numpy.memmap program
would. At any instant the file has at most two consecutive values. `--control` writes with pwrite instead.
"""

import itertools
import mmap
import multiprocessing
import os

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

FILE_BYTES = 64 << 20
BLOCK_BYTES = 1 << 20
ATTEMPT_COUNT = 5


def rewrite_file(path, has_started):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    for pass_number in itertools.count(1):
        block = bytes([pass_number % 256]) * BLOCK_BYTES
        for offset in range(0, FILE_BYTES, BLOCK_BYTES):
            if IS_CONTROL:
                os.pwrite(descriptor, block, offset)
            else:
                mapping[offset : offset + BLOCK_BYTES] = block
        has_started.set()


def test_put_publishes_mix_of_memory_mapped_source():
    with open_cluster("--sites=1") as (cluster, work_directory):
        source = work_directory / "frames.npy"
        source.write_bytes(bytes(FILE_BYTES))
        has_started = multiprocessing.Event()
        writer = multiprocessing.Process(target=rewrite_file, args=(source, has_started), daemon=True)
        writer.start()
        value_counts = []
        try:
            assert has_started.wait(60)
            for attempt in range(ATTEMPT_COUNT):
                path = f"/mx1/p1/scan1/frames{attempt}.npy"
                result = cluster.run_command("put", source, path, expected_status=None)
                print(f"attempt={attempt} status={result.returncode} stderr={result.stderr!r}")
                if result.returncode == 0:
                    value_counts.append(len(set(cluster.get_bytes(path)[::4096])))
        finally:
            writer.kill()
            writer.join()
        mixed_counts = [count for count in value_counts if count > 2]
        require_promise(
            not mixed_counts,
            "a source that changes while it is read publishes nothing",
            f"{len(mixed_counts)} of {ATTEMPT_COUNT} puts exited with 0 and stored a mix of {mixed_counts} versions",
        )
