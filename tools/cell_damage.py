"""Damages the cells of one file by finding its bytes in the device files of a local cluster."""

from __future__ import annotations

import contextlib
import errno
import os
import re
from typing import Iterable, Iterator, NamedTuple

from local_cluster import LocalCluster, kill_servers

MARKER_SIZE = 16


class StoredMarker(NamedTuple):
    descriptor: int
    offset: int
    marker: bytes


def find_stored_markers(descriptor: int, markers: set[bytes]) -> Iterator[StoredMarker]:
    for offset, data in read_allocated_ranges(descriptor):
        for marker in (marker for marker in markers if marker in data):
            for match in re.finditer(re.escape(marker), data):
                yield StoredMarker(descriptor, offset + match.start(), marker)


def find_site_markers(
    cluster: LocalCluster, markers: set[bytes], site: str, open_files: contextlib.ExitStack
) -> list[StoredMarker]:
    """Return each copy of `markers` on the devices of `site`. `open_files` owns their descriptors."""
    copies: list[StoredMarker] = []
    for device in (device for server in cluster.get_servers(site) for device in server.devices):
        copies += find_stored_markers(open_files.enter_context(open(device, "r+b")).fileno(), markers)
    # A server may have reused the space since the search.
    return [copy for copy in copies if os.pread(copy.descriptor, MARKER_SIZE, copy.offset) == copy.marker]


def overwrite_stored_bytes(
    cluster: LocalCluster, content: bytes, offsets: Iterable[int], site: str = "primary", repeats_search: bool = False
) -> None:
    """Overwrite every copy at `site` of MARKER_SIZE bytes of `content` at each of `offsets`.

    The search takes seconds, so it ends before the first write. Otherwise a running site could repair one damaged cell
    after the other, and never have all of them at once. With `repeats_search`, the copies that the site has made
    meanwhile are overwritten too, until a search finds none.
    """
    markers = {content[offset : offset + MARKER_SIZE] for offset in offsets}
    with contextlib.ExitStack() as open_files:
        copies = find_site_markers(cluster, markers, site, open_files)
        found_count = len({copy.marker for copy in copies})
        if found_count != len(markers):
            raise RuntimeError(f"found {found_count} of {len(markers)} markers on the devices of site={site}")
        while copies:
            for copy in copies:
                os.pwrite(copy.descriptor, bytes(MARKER_SIZE), copy.offset)
            copies = find_site_markers(cluster, markers, site, open_files) if repeats_search else []


def overwrite_data_cells(cluster: LocalCluster, rows: Iterable[bytes]) -> None:
    """Kill the primary's servers, damage all four data cells of each of `rows`, and restart them.

    The code must be 4+3, which makes each row unrecoverable.
    """
    kill_servers(cluster.get_servers())
    for row in rows:
        overwrite_stored_bytes(cluster, row, range(1000, len(row), len(row) // 4))
    cluster.start_cluster()


def read_allocated_ranges(descriptor: int) -> Iterator[tuple[int, bytes]]:
    end = 0
    while True:
        try:
            begin = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:  # No data follows `end`.
                return
            raise
        end = os.lseek(descriptor, begin, os.SEEK_HOLE)
        yield begin, os.pread(descriptor, end - begin, begin)
