"""The mount: one process for each operation, on a mount that lasts for the whole run."""

from __future__ import annotations

import base64
import contextlib
import errno
import pickle
import subprocess
import sys
import threading
import weakref
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Mapping

from local_cluster import PALDERA, LocalCluster, make_environment
from local_mount import open_mount

from .client import ChildProcesses, Reply
from .history import EXIT_FAILURE, EXIT_FULL, EXIT_NOT_FOUND, EXIT_NOT_REPLICATED
from .open_files import compare_open_file

MOUNT_CALL = Path(__file__).with_name("mount_call.py")
MOUNT_OPTIONS = "threads=2,memory_budget=128MiB"
EXIT_STATUSES = {
    0: 0,
    errno.ENOENT: EXIT_NOT_FOUND,
    errno.EREMOTE: EXIT_NOT_REPLICATED,
    errno.EHOSTUNREACH: EXIT_NOT_REPLICATED,
    errno.ENOSPC: EXIT_FULL,
}


def translate_errno(reply: Reply) -> Reply:
    if "Traceback" in reply.message:
        raise RuntimeError(f"{MOUNT_CALL.name} failed: {reply.message}")
    if reply.exit_status is not None:
        reply.answer = errno.errorcode.get(reply.exit_status, reply.answer)
        reply.exit_status = EXIT_STATUSES.get(reply.exit_status, EXIT_FAILURE)
    return reply


class Appender:
    """A process that creates a file with its first bytes, and keeps it open."""

    def __init__(self, process: subprocess.Popen[bytes]) -> None:
        self._process = process

    def sync_bytes(self, content: bytes) -> Reply:
        """Append `content` and call `fsync`, or close the file if `content` is empty."""
        assert self._process.stdin and self._process.stdout
        pickle.dump(content, self._process.stdin)
        self._process.stdin.flush()
        if self._process.stdout.readline():
            return Reply(0, "0")
        return translate_errno(ChildProcesses().collect_reply(self._process))


@dataclass
class SharedFile:
    """Exists while a put or a get of one path is in progress. `content` is that of the first such put."""

    content: bytes | None = None


class MountClient:
    def __init__(self, mount_point: Path, process: subprocess.Popen[bytes]) -> None:
        self.process = process
        self.mount_point = mount_point
        self._callers = ChildProcesses()
        self._lock = threading.Lock()
        self._shared_files: weakref.WeakValueDictionary[str, SharedFile] = weakref.WeakValueDictionary()

    def _share_file(self, path: str) -> SharedFile:
        with self._lock:
            return self._shared_files.setdefault(path, SharedFile())

    def _start_caller(self, kind: str, *paths: str) -> subprocess.Popen[bytes]:
        command = [sys.executable, "-IS", str(MOUNT_CALL), kind, str(self.mount_point), *paths]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def _call_mount(self, kind: str, *paths: str, stdin: bytes = b"") -> Reply:
        return translate_errno(self._callers.collect_reply(self._start_caller(kind, *paths), stdin))

    @contextlib.contextmanager
    def open_appender(self, path: str) -> Iterator[Appender]:
        """At the end of the context, SIGKILL ends the process."""
        with self._start_caller("append", path) as process:
            try:
                yield Appender(process)
            finally:
                process.kill()

    def put_file(self, path: str, content: bytes) -> Reply:
        file = self._share_file(path)
        if file.content is None:
            file.content = content
        return self._call_mount("put", path, stdin=content)

    def get_file(self, path: str, follows_redirect: bool) -> Reply:
        assert not follows_redirect, "a mount never redirects"
        file = self._share_file(path)
        reply = self._call_mount("get", path)
        lines, reply.records = reply.records, []
        if reply.exit_status == 0:
            reply.digest = lines.pop()
            if lines and file.content is not None:
                reply.records.append(compare_open_file(base64.b64decode(lines[0]), file.content))
        return reply

    def stat_file(self, path: str) -> Reply:
        return self._call_mount("stat", path)

    def list_dataset(self, dataset: str) -> Reply:
        """List only the direct entries: a mount promises one sequence number for each directory."""
        return self._call_mount("ls", dataset)

    def remove_file(self, path: str) -> Reply:
        return self._call_mount("rm", path)

    def rename_file(self, path: str, target: str) -> Reply:
        return self._call_mount("mv", path, target)

    def interrupt_operations(self) -> None:
        """A caller that waits for the site ends only when its call returns, or when the mount's process ends."""
        self._callers.kill_processes()


@contextlib.contextmanager
def open_mount_client(
    cluster: LocalCluster, site: str, key_environment: Mapping[str, str], log_path: Path, program: Path = PALDERA
) -> Iterator[MountClient]:
    """Append the mount's log to `log_path` at the end."""
    environment = make_environment(key_environment)
    with open_mount(cluster, "-o", MOUNT_OPTIONS, site=site, env=environment, executable=program) as mount:
        try:
            yield MountClient(mount.root, mount.process)
        finally:
            with log_path.open("a") as log:
                log.write(mount.read_log())
