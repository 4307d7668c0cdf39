"""The C library, whose clients keep their caches for the whole run. It only puts and gets files."""

from __future__ import annotations

import contextlib
import pickle
import signal
import subprocess
import sys
import threading
from pathlib import Path
from typing import Mapping

from local_cluster import PALDERA, make_environment

from .client import OPERATION_TIMEOUT_S, Reply, compute_digest
from .history import EXIT_FAILURE, EXIT_FULL, EXIT_NOT_FOUND, EXIT_NOT_REPLICATED

LIBRARY_CALL = Path(__file__).with_name("library_call.py")
LIBRARY_PATH = PALDERA.parent.parent / "lib/libpaldera.so.1"
# From `paldera_status`.
EXIT_STATUSES = {0: 0, 3: EXIT_NOT_FOUND, 13: EXIT_FULL, 14: EXIT_NOT_REPLICATED, 15: EXIT_NOT_REPLICATED}


class LibraryClient:
    """A pool of processes, each of which serves one operation at a time."""

    def __init__(self, client_config: Path, key_environment: Mapping[str, str], log_path: Path) -> None:
        if not LIBRARY_PATH.exists():
            raise FileNotFoundError(f"the interface library needs {LIBRARY_PATH}; run `make c-library`")
        self._command = [sys.executable, "-IS", str(LIBRARY_CALL), str(LIBRARY_PATH), str(client_config)]
        self._environment = make_environment(key_environment)
        self._log_path = log_path
        self._lock = threading.Lock()
        self._idle_processes: list[subprocess.Popen[bytes]] = []
        self._processes: set[subprocess.Popen[bytes]] = set()

    def _acquire_process(self) -> subprocess.Popen[bytes]:
        with self._lock:
            if self._idle_processes:
                return self._idle_processes.pop()
            pipe = subprocess.PIPE
            with self._log_path.open("ab") as log:
                process = subprocess.Popen(self._command, stdin=pipe, stdout=pipe, stderr=log, env=self._environment)
            self._processes.add(process)
            return process

    def _call_library(self, kind: str, path: str, content: bytes | None = None) -> Reply:
        process = self._acquire_process()
        assert process.stdin and process.stdout
        timer = threading.Timer(OPERATION_TIMEOUT_S, process.kill)
        timer.start()
        try:
            pickle.dump((kind, path, content), process.stdin)
            process.stdin.flush()
            status, message, content = pickle.load(process.stdout)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError):
            with contextlib.suppress(BrokenPipeError):
                process.stdin.close()
            if process.wait() != -signal.SIGKILL:
                raise RuntimeError(f"{kind} of path={path!r} ended the library with {process.returncode}") from None
            return Reply(None, str(process.returncode))
        finally:
            timer.cancel()
        with self._lock:
            if process in self._processes:
                self._idle_processes.append(process)
        digest = None if content is None else compute_digest(content)
        return Reply(EXIT_STATUSES.get(status, EXIT_FAILURE), str(status), message, digest)

    def put_file(self, path: str, content: bytes) -> Reply:
        return self._call_library("put", path, content)

    def get_file(self, path: str, follows_redirect: bool) -> Reply:
        assert follows_redirect, "the C library always follows a redirect"
        return self._call_library("get", path)

    def interrupt_operations(self) -> None:
        with self._lock:
            for process in self._processes:
                process.kill()
                process.wait()
            self._processes.clear()
            self._idle_processes.clear()
