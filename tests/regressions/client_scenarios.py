"""A cluster with a local directory for downloads, and a client of the C library."""

import contextlib
import ctypes
import os
import tempfile
from ctypes import byref, c_int64, c_size_t, c_uint64, c_void_p
from pathlib import Path
from typing import Iterator

from guard_scenarios import SMALL_CLUSTER
from local_cluster import PALDERA, LocalCluster, open_temporary_cluster


@contextlib.contextmanager
def open_cluster(*options: str) -> Iterator[tuple[LocalCluster, Path]]:
    """Yield a small two-site cluster and an empty work directory, and remove both on exit."""
    with open_temporary_cluster(SMALL_CLUSTER, list(options)) as cluster:
        with tempfile.TemporaryDirectory(prefix="paldera-work-") as work_directory:
            yield cluster, Path(work_directory)


def read_tree(root: Path, skips_superseded: bool = True) -> dict[str, object]:
    """Map each relative path below `root` to its bytes, to ("link", target), or to None for a directory."""
    tree: dict[str, object] = {}
    for directory, directory_names, file_names in os.walk(root):
        if skips_superseded and ".paldera-superseded" in directory_names:
            directory_names.remove(".paldera-superseded")
        for name in directory_names + file_names:
            path = Path(directory, name)
            key = str(path.relative_to(root))
            tree[key] = (
                ("link", os.readlink(path)) if path.is_symlink() else None if path.is_dir() else path.read_bytes()
            )
    return tree


class LibraryError(Exception):
    """`status` is the paldera_status."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(f"status={status}: {message}")
        self.status = status


class Event(ctypes.Structure):
    _fields_ = [
        ("type", ctypes.c_int),
        ("sequence", c_uint64),
        ("path", ctypes.c_char_p),
        ("old_path", ctypes.c_char_p),
        ("file_id", c_uint64),
        ("size", c_uint64),
    ]


class LibraryClient:
    """A paldera_client of libpaldera.so. Its methods raise LibraryError."""

    def __init__(self, config_path: Path | str) -> None:
        self.library = ctypes.CDLL(str(PALDERA.parent.parent / "lib/libpaldera.so"))
        self.library.paldera_get_error_message.restype = ctypes.c_char_p
        self.library.paldera_get_file_size.restype = c_uint64
        self.handle = c_void_p()
        self.call_function("connect", os.fsencode(config_path), byref(self.handle))

    def call_function(self, name: str, *arguments: object) -> None:
        if status := getattr(self.library, f"paldera_{name}")(*arguments):
            raise LibraryError(status, self.library.paldera_get_error_message().decode(errors="replace"))

    def create_handle(self, function_name: str, path: str, *arguments: object) -> c_void_p:
        handle = c_void_p()
        self.call_function(function_name, self.handle, os.fsencode(path), *arguments, byref(handle))
        return handle

    def open_staged_file(self, path: str) -> tuple[c_void_p, int]:
        size = c_uint64()
        return self.create_handle("open_staged_file", path, byref(size)), size.value

    def write_at(self, writer: c_void_p, offset: int, data: bytes) -> None:
        self.call_function("write_at", writer, c_uint64(offset), data, c_size_t(len(data)))

    def close_writer(self, writer: c_void_p) -> None:
        self.call_function("close_writer", writer)

    def read_at(self, reader: c_void_p, offset: int, size: int, function_name: str = "read_at") -> bytes:
        buffer, read_size = ctypes.create_string_buffer(size or 1), c_size_t()
        self.call_function(function_name, reader, c_uint64(offset), buffer, c_size_t(size), byref(read_size))
        return ctypes.string_at(buffer, read_size.value)

    def put_bytes(self, path: str, content: bytes) -> None:
        writer = self.create_handle("create_file", path)
        try:
            self.write_at(writer, 0, content)
        except LibraryError:
            self.library.paldera_discard_writer(writer)
            raise
        self.close_writer(writer)

    def get_bytes(self, path: str) -> bytes:
        reader = self.create_handle("open_file", path)
        try:
            return self.read_at(reader, 0, self.library.paldera_get_file_size(reader))
        finally:
            self.library.paldera_close_reader(reader)

    def wait_until_remote_safe(self, path: str, timeout_ms: int) -> None:
        self.call_function("wait_until_remote_safe", self.handle, os.fsencode(path), c_int64(timeout_ms))

    def read_event(self, follower: c_void_p, timeout_ms: int) -> tuple[int, int, str]:
        """Return the type, sequence number and path."""
        event = Event()
        self.call_function("read_event", follower, c_int64(timeout_ms), byref(event))
        return event.type, event.sequence, os.fsdecode(event.path)
