"""The command line: one `paldera` process for each operation."""

from __future__ import annotations

import subprocess
import tempfile
from pathlib import Path
from typing import Mapping

from local_cluster import PALDERA, make_environment

from .client import OPERATION_TIMEOUT_S, ChildProcesses, Reply, compute_digest


class CommandClient:
    def __init__(self, client_config: Path, key_environment: Mapping[str, str], program: Path = PALDERA) -> None:
        self._command = [str(program), "--config", str(client_config)]
        self._environment = make_environment(key_environment)
        self._processes = ChildProcesses()

    def _start_process(self, *arguments: object) -> subprocess.Popen[bytes]:
        command = [*self._command, *map(str, arguments)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=self._environment)

    def run_command(self, *arguments: object, timeout_s: float | None = OPERATION_TIMEOUT_S) -> Reply:
        return self._processes.collect_reply(self._start_process(*arguments, "--json"), timeout_s=timeout_s)

    def run_text_command(self, *arguments: object) -> Reply:
        """The records of the reply are the lines of standard output."""
        return self._processes.collect_reply(self._start_process(*arguments), parse_line=bytes.decode)

    def put_files(self, directory: str, files: Mapping[str, bytes]) -> Reply:
        """Store `files`, a mapping from name to bytes, with one command."""
        with tempfile.TemporaryDirectory(prefix="paldera-put-") as source:
            for name, content in files.items():
                Path(source, name).write_bytes(content)
            return self.run_command("put", *(Path(source, name) for name in files), f"{directory}/")

    def put_file(self, path: str, content: bytes) -> Reply:
        directory, _, name = path.rpartition("/")
        return self.put_files(directory, {name: content})

    def get_file(self, path: str, follows_redirect: bool) -> Reply:
        with tempfile.TemporaryDirectory(prefix="paldera-get-") as output_directory:
            target = Path(output_directory, "file")
            reply = self.run_command("get", *([] if follows_redirect else ["--no-redirect"]), path, target)
            reply.digest = compute_digest(target.read_bytes()) if target.exists() else None
        return reply

    def stat_file(self, path: str) -> Reply:
        return self.run_command("stat", path)

    def list_dataset(self, dataset: str) -> Reply:
        return self.run_command("ls", "-r", dataset)

    def remove_file(self, path: str) -> Reply:
        return self.run_command("rm", path)

    def rename_file(self, path: str, target: str) -> Reply:
        return self.run_command("mv", path, target)

    def wait_until_remote_safe(self, path: str, timeout_s: int) -> Reply:
        return self.run_command("wait", path, "--remote-safe", "--timeout", timeout_s)

    def follow_dataset(self, dataset: str, timeout_s: float | None) -> Reply:
        return self.run_command("follow", dataset, timeout_s=timeout_s)

    def interrupt_operations(self) -> None:
        self._processes.kill_processes()
