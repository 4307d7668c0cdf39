"""A file that is open on a mount during `admin rejoin` returns the bytes of another file afterwards, without an error.

With --control the files are opened after the rejoin.
"""

import collections
import contextlib
import os
import time

from local_mount import open_mount
from two_site_scenarios import open_cluster, wait_for_role, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 6
FILE_SIZE = 8_000_000
BLOCK_SIZE = 65536
PAGE_SIZE = 4096
PROBE_COUNT = 7
PROBE_INTERVAL_S = 10
MAX_CACHED_LAYOUT_COUNT = 64  # For each thread of the mount.
ATTRIBUTE_CACHE_EXPIRY_S = 1.2


def store_unreplicated_files(cluster):
    """Return the contents by path. The rejoin does not repeat the rename, so each file's id passes to the next file."""
    cluster.put_bytes("/b/p/scan/notes.tmp", b"notes")
    wait_until_remote_safe(cluster)
    cluster.cut_wan()
    cluster.run_command("mv", "/b/p/scan/notes.tmp", "/b/p/scan/notes")
    files = {f"/b/p/scan/frame{index}": os.urandom(FILE_SIZE) for index in range(FILE_COUNT)}
    for path, content in files.items():
        cluster.put_bytes(path, content)
    return files


def promote_north_and_rejoin(cluster):
    cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
    cluster.heal_wan()
    wait_for_role(cluster, "primary", "fenced")
    cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 120)
    wait_until_remote_safe(cluster, "north")


def classify_block_read(descriptor, offset, path, files):
    """Read BLOCK_SIZE bytes at `offset`. Return "right", "error", or a description of the first wrong result.

    If a page fails after the kernel has copied earlier ones, pread() returns those, and the next call gets the error.
    """
    end_offset = offset + BLOCK_SIZE
    while offset < end_offset:
        try:
            data = os.pread(descriptor, end_offset - offset, offset)
        except OSError:
            return "error"
        if not data:
            return f"{path} returned end of file at offset={offset}"
        sources = [name for name, content in files.items() if content.startswith(data, offset)]
        if sources != [path]:
            return f"{path} returned {len(data)} bytes of {sources} at offset={offset}"
        offset += len(data)
    return "right"


def test_open_file_reads_other_file_after_rejoin():
    with open_cluster() as (cluster, _), open_mount(cluster) as mount:
        files = store_unreplicated_files(cluster)

        def open_files():
            return {path: os.open(mount.get_path(path), os.O_RDONLY) for path in files}

        descriptors = {} if IS_CONTROL else open_files()
        promote_north_and_rejoin(cluster)
        if IS_CONTROL:
            time.sleep(3)
            descriptors = open_files()

        outcome_counts = collections.Counter()
        for probe_index in range(PROBE_COUNT):
            time.sleep(PROBE_INTERVAL_S)
            # Each probe reads a block that is not cached yet.
            offset = (PROBE_COUNT - 1 - probe_index) * (1 << 20)
            for path, descriptor in descriptors.items():
                outcome_counts[classify_block_read(descriptor, offset, path, files)] += 1
        for descriptor in descriptors.values():
            os.close(descriptor)
        is_kept = outcome_counts.keys() <= {"right", "error"}
        require_promise(is_kept, "every read returns the file's own bytes or an error", dict(outcome_counts))


def test_short_read_after_rejoin_is_not_end_of_file():
    """Only the block's first page is cached, and the mount has evicted the layout that it needs for the others."""
    with open_cluster() as (cluster, _), open_mount(cluster, "-o", "threads=1") as mount:
        dataset = mount.create_dataset()
        other_paths = [dataset / f"other{index}" for index in range(MAX_CACHED_LAYOUT_COUNT)]
        for other_path in other_paths:
            other_path.write_bytes(b"other")
        files = store_unreplicated_files(cluster)
        path, offset = "/b/p/scan/frame0", 1 << 20
        if IS_CONTROL:
            promote_north_and_rejoin(cluster)
        with open(mount.get_path(path), "rb", buffering=0) as file:
            descriptor = file.fileno()
            status, checksum = os.fstat(descriptor), os.getxattr(descriptor, "user.paldera.checksum")
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
            assert os.pread(descriptor, PAGE_SIZE, offset) == files[path][offset : offset + PAGE_SIZE]
            if not IS_CONTROL:
                promote_north_and_rejoin(cluster)
            time.sleep(ATTRIBUTE_CACHE_EXPIRY_S)
            for other_path in other_paths:
                assert other_path.read_bytes() == b"other"

            require_promise(os.fstat(descriptor) == status, status, os.fstat(descriptor))
            with contextlib.suppress(OSError):
                new_checksum = os.getxattr(descriptor, "user.paldera.checksum")
                require_promise(new_checksum == checksum, f"checksum={checksum!r} or an error", new_checksum)
            outcome = classify_block_read(descriptor, offset, path, files)
            expected = "right" if IS_CONTROL else "error"
            require_promise(outcome == expected, expected, outcome)
            end_offset = os.lseek(descriptor, 0, os.SEEK_END)
            require_promise(end_offset == FILE_SIZE, f"SEEK_END returns {FILE_SIZE}", end_offset)
