"""What the interfaces have in common."""

from __future__ import annotations

import hashlib
import json
import signal
import subprocess
from dataclasses import dataclass, field
from typing import Any, Callable, Protocol

OPERATION_TIMEOUT_S = 240


@dataclass
class Reply:
    """The fields of an `Operation` that the interface determines."""

    exit_status: int | None
    answer: str
    message: str = ""
    digest: str | None = None
    records: list[Any] = field(default_factory=list)
    has_abandoned_request: bool = False


class TransferClient(Protocol):
    """One interface of one site, with one key. Methods are thread-safe, and report failures in their reply."""

    def put_file(self, path: str, content: bytes) -> Reply:
        """Create the file and its parents."""

    def get_file(self, path: str, follows_redirect: bool) -> Reply:
        """The reply has the digest of the bytes that the interface delivered as a whole file."""

    def interrupt_operations(self) -> None:
        """End the operations in progress, whose replies then have no exit status."""


class Client(TransferClient, Protocol):
    def stat_file(self, path: str) -> Reply:
        """The reply has one record, with `path` and `remote_safe`."""

    def list_dataset(self, dataset: str) -> Reply:
        """The reply has one record for each entry, with `path` and `type`."""

    def remove_file(self, path: str) -> Reply:
        """Delete the file."""


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


class ChildProcesses:
    """Child processes that print JSON lines."""

    def __init__(self) -> None:
        self._processes: set[subprocess.Popen[bytes]] = set()

    def kill_processes(self) -> None:
        for process in list(self._processes):
            process.kill()

    def collect_reply(
        self,
        process: subprocess.Popen[bytes],
        stdin: bytes | None = None,
        timeout_s: float | None = OPERATION_TIMEOUT_S,
        parse_line: Callable[[bytes], Any] = json.loads,
    ) -> Reply:
        """Wait for `process`, whose standard output and standard error must be pipes."""
        self._processes.add(process)
        try:
            output, errors = process.communicate(stdin, timeout_s)
        except subprocess.TimeoutExpired:
            process.kill()
            # A caller in a FUSE request outlives SIGKILL until the mount answers. This raises if it never does.
            output, errors = process.communicate(timeout=OPERATION_TIMEOUT_S)
        self._processes.discard(process)
        return Reply(
            exit_status=None if process.returncode == -signal.SIGKILL else process.returncode,
            answer=str(process.returncode),
            message=errors.decode(errors="replace")[-1000:],
            records=[parse_line(line) for line in output.split(b"\n")[:-1]],
        )
