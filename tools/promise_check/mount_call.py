"""Performs one operation on a mount: `mount_call.py KIND MOUNT_POINT PATH [TARGET]`. The exit status is the errno.

It is a process of its own because a child that the checker starts would inherit the checker's open files, and a close
would then not be the last one.
"""

from __future__ import annotations

import base64
import hashlib
import json
import os
import pickle
import sys


def get_hole_size(file_size: int) -> int:
    return file_size // 2 if file_size % 2 else 0


def write_file(local_path: str, content: bytes) -> None:
    """A file of odd size is written from the middle first, with an fsync between its halves."""
    os.makedirs(os.path.dirname(local_path), exist_ok=True)
    with open(local_path, "wb") as file:
        middle = get_hole_size(len(content))
        file.seek(middle)
        file.write(content[middle:])
        if middle:
            file.flush()
            os.fsync(file.fileno())
            file.seek(0)
            file.write(content[:middle])


def append_blocks(local_path: str) -> None:
    """Append and sync each pickled block of standard input, and print a line for it. An empty one closes the file."""
    block = pickle.load(sys.stdin.buffer)
    with open(local_path, "xb") as file:
        while block:
            file.write(block)
            file.flush()
            os.fsync(file.fileno())
            print(flush=True)
            block = pickle.load(sys.stdin.buffer)
    print(flush=True)


def is_being_written(descriptor: int) -> bool:
    """A closed file may lack the attribute, and one that was deleted meanwhile has none."""
    try:
        return os.getxattr(descriptor, "user.paldera.open") == b"true"
    except OSError:
        return False


def perform_operation(kind: str, mount_point: str, path: str, target: str = "") -> None:
    local_path = mount_point + path
    if kind == "put":
        write_file(local_path, sys.stdin.buffer.read())
    elif kind == "append":
        append_blocks(local_path)
    elif kind == "get":
        with open(local_path, "rb") as file:
            is_open, content = is_being_written(file.fileno()), file.read()
        if is_open:
            print(json.dumps(base64.b64encode(content).decode()))
        print(json.dumps(hashlib.sha256(content).hexdigest()))
    elif kind == "stat":
        os.stat(local_path)
        print(json.dumps({"path": path, "remote_safe": os.getxattr(local_path, "user.paldera.remote_safe") == b"true"}))
    elif kind == "ls":
        for entry in list(os.scandir(local_path)):
            print(json.dumps({"path": f"{path}/{entry.name}", "type": "file" if entry.is_file() else "directory"}))
    elif kind == "rm":
        os.unlink(local_path)
    else:
        os.rename(local_path, mount_point + target)


if __name__ == "__main__":
    try:
        perform_operation(*sys.argv[1:])
    except OSError as error:
        print(error, file=sys.stderr)
        sys.exit(error.errno)
