"""One long-lived client of the C library: `library_call.py LIBRARY CLIENT_CONFIG`.

It reads pickled requests `(kind, path, content)` and answers each with a pickled `(status, message, content)`. It is a
process of its own because a call of the library cannot be interrupted.
"""

from __future__ import annotations

import ctypes
import pickle
import sys
from ctypes import byref, c_size_t, c_uint64, c_void_p

READ_BYTES = 1_000_003


class LibraryError(Exception):
    """The only argument is the `paldera_status`."""


def check_status(status: int) -> None:
    if status != 0:
        raise LibraryError(status)


def write_file(library: ctypes.CDLL, client: c_void_p, path: bytes, content: bytes) -> None:
    """A file of odd size is written from the middle first."""
    writer = c_void_p()
    check_status(library.paldera_create_file(client, path, byref(writer)))
    middle = len(content) // 2 if len(content) % 2 else 0
    try:
        for offset, part in ((middle, content[middle:]), (0, content[:middle])):
            check_status(library.paldera_write_at(writer, c_uint64(offset), part, c_size_t(len(part))))
    except LibraryError:
        library.paldera_discard_writer(writer)
        raise
    check_status(library.paldera_close_writer(writer))


def read_file(library: ctypes.CDLL, client: c_void_p, path: bytes) -> bytes:
    reader, read_size = c_void_p(), c_size_t(READ_BYTES)
    buffer, content = ctypes.create_string_buffer(READ_BYTES), bytearray()
    check_status(library.paldera_open_file(client, path, byref(reader)))
    try:
        while read_size.value == READ_BYTES:
            offset = c_uint64(len(content))
            check_status(library.paldera_read_at(reader, offset, buffer, c_size_t(READ_BYTES), byref(read_size)))
            content += buffer.raw[: read_size.value]
    finally:
        library.paldera_close_reader(reader)
    return bytes(content)


def serve_requests(library_path: str, config_path: str) -> None:
    library, client = ctypes.CDLL(library_path), c_void_p()
    library.paldera_get_error_message.restype = ctypes.c_char_p
    while True:
        kind, path, content = pickle.load(sys.stdin.buffer)
        try:
            if not client:
                check_status(library.paldera_connect(config_path.encode(), byref(client)))
            if kind == "put":
                write_file(library, client, path.encode(), content)
            reply = 0, "", read_file(library, client, path.encode()) if kind == "get" else None
        except LibraryError as error:
            reply = error.args[0], library.paldera_get_error_message().decode(errors="replace"), None
        pickle.dump(reply, sys.stdout.buffer)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    serve_requests(*sys.argv[1:])
