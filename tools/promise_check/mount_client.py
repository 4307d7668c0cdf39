"""The mount: one process for each operation, on a mount that lasts for the whole run."""

from __future__ import annotations

import contextlib
import errno
import subprocess
import sys
from pathlib import Path
from typing import Iterator, Mapping

from local_cluster import LocalCluster, make_environment
from local_mount import open_mount

from .client import ChildProcesses, Reply
from .history import EXIT_FAILURE, EXIT_FULL, EXIT_NOT_FOUND, EXIT_NOT_REPLICATED

MOUNT_CALL = Path(__file__).with_name("mount_call.py")
MOUNT_OPTIONS = "threads=2,memory_budget=128MiB"
EXIT_STATUSES = {
    0: 0,
    errno.ENOENT: EXIT_NOT_FOUND,
    errno.EREMOTE: EXIT_NOT_REPLICATED,
    errno.EHOSTUNREACH: EXIT_NOT_REPLICATED,
    errno.ENOSPC: EXIT_FULL,
}


class MountClient:
    def __init__(self, mount_point: Path, process: subprocess.Popen[bytes]) -> None:
        self.process = process
        self._mount_point = mount_point
        self._callers = ChildProcesses()

    def _call_mount(self, kind: str, *paths: str, stdin: bytes = b"") -> Reply:
        command = [sys.executable, "-IS", str(MOUNT_CALL), kind, str(self._mount_point), *paths]
        caller = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        reply = self._callers.collect_reply(caller, stdin)
        if reply.exit_status is not None:
            reply.answer = errno.errorcode.get(reply.exit_status, reply.answer)
            reply.exit_status = EXIT_STATUSES.get(reply.exit_status, EXIT_FAILURE)
        if "Traceback" in reply.message:
            raise RuntimeError(f"{command} failed: {reply.message}")
        return reply

    def put_file(self, path: str, content: bytes) -> Reply:
        return self._call_mount("put", path, stdin=content)

    def get_file(self, path: str, follows_redirect: bool) -> Reply:
        assert not follows_redirect, "a mount never redirects"
        reply = self._call_mount("get", path)
        reply.digest = reply.records.pop() if reply.exit_status == 0 else None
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
    cluster: LocalCluster, site: str, key_environment: Mapping[str, str], log_path: Path, program: Path
) -> Iterator[MountClient]:
    """Append the mount's log to `log_path` at the end."""
    environment = make_environment(key_environment)
    with open_mount(cluster, "-o", MOUNT_OPTIONS, site=site, env=environment, executable=program) as mount:
        try:
            yield MountClient(mount.root, mount.process)
        finally:
            with log_path.open("a") as log:
                log.write(mount.read_log())
