"""A dataset whose content the checker knows, because it has one writer that also does all the reading.

Whatever an interface calls remote-safe is read back at North before the next change.
"""

from __future__ import annotations

import json
import os
import tempfile
import urllib.parse
from pathlib import Path
from typing import Any, Callable, Mapping, NamedTuple, Union

from .client import Reply, compute_digest
from .history import COMMAND_LINE, NORTH, PRIMARY, S3, Operation
from .recorder import Recorder

TREE_COMMANDS = ("get -r", "verify", "manifest export")


class Link(NamedTuple):
    target: str


# A file's bytes, a symbolic link, or None for a directory.
Entry = Union[bytes, Link, None]


def is_at_or_below(path: str, ancestor: str) -> bool:
    return f"{path}/".startswith(f"{ancestor}/")


def compute_json_digest(value: Any) -> str:
    return compute_digest(json.dumps(value, sort_keys=True).encode())


def compute_tree_digest(entries: Mapping[str, Entry]) -> str:
    return compute_json_digest(
        {name: compute_digest(entry) if isinstance(entry, bytes) else entry for name, entry in entries.items()}
    )


def read_local_tree(root: Path) -> dict[str, Entry]:
    def read_entry(path: Path) -> Entry:
        if path.is_symlink():
            return Link(os.readlink(path))
        return None if path.is_dir() else path.read_bytes()

    return {str(path.relative_to(root)): read_entry(path) for path in root.rglob("*")}


def write_local_tree(root: Path, entries: Mapping[str, Entry]) -> None:
    for name, entry in entries.items():
        path = root / name
        (path if entry is None else path.parent).mkdir(parents=True, exist_ok=True)
        if isinstance(entry, Link):
            path.symlink_to(entry.target)
        elif entry is not None:
            path.write_bytes(entry)


class Tree:
    """Names are relative to `dataset`, paths are absolute. A change returns whether it was acknowledged."""

    def __init__(self, recorder: Recorder, dataset: str) -> None:
        self.recorder = recorder
        self.dataset = dataset
        self.entries: dict[str, Entry] = {dataset: None}
        self.deleted_entries: dict[str, Entry] = {}
        # For each path that has not changed since: the operation that called it remote-safe.
        self._claims: dict[str, str] = {}

    def list_paths(self) -> list[str]:
        """Return the files and the directories. The tree of its directory covers a link."""
        return [path for path, entry in self.entries.items() if not isinstance(entry, Link)]

    def _change_paths(self, paths: list[str], *arguments: object, may_fail: bool = False) -> bool:
        self._claims = {
            claimed_path: claim
            for claimed_path, claim in self._claims.items()
            if not any(is_at_or_below(claimed_path, path) or is_at_or_below(path, claimed_path) for path in paths)
        }
        kind = f"tree_{arguments[0]}"
        return self.recorder.record_command(kind, PRIMARY, paths[0], *arguments, may_fail=may_fail).exit_status == 0

    def put_entries(self, entries: Mapping[str, Entry], may_fail: bool = False) -> bool:
        paths = [f"{self.dataset}/{name}" for name in entries]
        with tempfile.TemporaryDirectory(prefix="paldera-put-") as source:
            write_local_tree(Path(source), entries)
            arguments = ["-r", f"{source}/.", f"{self.dataset}/"]
            if len(entries) == 1 and isinstance(next(iter(entries.values())), bytes):
                # Unlike a recursive put, this leaves the attributes of the directories alone.
                arguments = [f"{source}/{next(iter(entries))}", paths[0]]
            if not self._change_paths(paths, "put", *arguments, may_fail=may_fail):
                return False
            self.entries.update(
                {f"{self.dataset}/{name}": item for name, item in read_local_tree(Path(source)).items()}
            )
        return True

    def rename_entry(self, name: str, new_name: str, may_fail: bool = False) -> bool:
        source, target = f"{self.dataset}/{name}", f"{self.dataset}/{new_name}"
        if not self._change_paths([source, target], "mv", source, target, may_fail=may_fail):
            return False
        for path in [path for path in self.entries if is_at_or_below(path, source)]:
            self.entries[target + path.removeprefix(source)] = self.entries.pop(path)
        self.deleted_entries.clear()
        return True

    def remove_entry(self, name: str) -> bool:
        path = f"{self.dataset}/{name}"
        if is_acknowledged := self._change_paths([path], "rm", path):
            self.deleted_entries[path] = self.entries.pop(path)
        return is_acknowledged

    def restore_entry(self, name: str) -> bool:
        path = f"{self.dataset}/{name}"
        if is_acknowledged := self._change_paths([path], "restore", path):
            self.entries[path] = self.deleted_entries.pop(path)
        return is_acknowledged

    def finish_dataset(self) -> bool:
        return self._change_paths([self.dataset], "finish", self.dataset)

    def list_queries(self, path: str) -> list[tuple[str, str]]:
        """Return each kind and interface that reports whether `path` is remote-safe."""
        interfaces, is_directory = self.recorder.interfaces, self.entries[path] is None
        queries = [("stat", interface) for interface in interfaces if not (is_directory and interface == S3)]
        queries += [("wait", interface) for interface in interfaces if interface in (COMMAND_LINE, S3)]
        return queries + [("ls", COMMAND_LINE)] * is_directory

    def query_remote_safety(self, kind: str, interface: str, site: str, path: str) -> list[str]:
        """Return the paths that the query calls remote-safe."""
        record_query = {
            "stat": self.recorder.record_stat,
            "wait": self.recorder.record_wait,
            "ls": self.recorder.record_listing,
        }[kind]
        query = record_query(interface, site, path)
        query.kind = f"tree_{kind}"
        if query.exit_status != 0:
            return []
        paths = [path] if kind == "wait" else [record["path"] for record in query.records if record["remote_safe"]]
        # North may still list a name that the primary has vacated.
        paths = [path for path in paths if path in self.list_paths()]
        self._claims.update(dict.fromkeys(paths, f"{kind} through {interface} at {site}"))
        return paths

    def list_claimed_paths(self) -> list[str]:
        return list(self._claims)

    def _list_entries_below(self, directory: str) -> dict[str, Entry]:
        prefix = f"{directory}/"
        return {path.removeprefix(prefix): entry for path, entry in self.entries.items() if path.startswith(prefix)}

    def _download_tree(self, directory: str, *options: str) -> Reply:
        with tempfile.TemporaryDirectory(prefix="paldera-get-") as output_directory:
            target = Path(output_directory, "tree")
            reply = self.recorder.commands[NORTH].run_command("get", "-r", *options, directory, target)
            entries = read_local_tree(target)
        reply.digest, reply.records = compute_tree_digest(entries), [*reply.records, sorted(entries)]
        return reply

    def _verify_tree(self, directory: str) -> Reply:
        reply = self.recorder.commands[NORTH].run_command("verify", directory)
        if reply.exit_status == 0:
            reply.digest = compute_json_digest([reply.records[-1]["file_count"], reply.records[-1]["byte_count"]])
        return reply

    def _export_manifest(self, directory: str) -> Reply:
        reply = self.recorder.commands[NORTH].run_text_command("manifest", "export", directory)
        rows = [line.split() for line in reply.records[1:-1] if not line.startswith("dataset ")]
        reply.digest = compute_json_digest({urllib.parse.unquote(name): int(size) for _, size, name in rows})
        return reply

    def run_tree_command(self, command: str, directory: str) -> Operation:
        """`command` is one of TREE_COMMANDS. If it succeeds at North, it must have seen everything."""
        entries = self._list_entries_below(directory)
        sizes = {name: len(entry) for name, entry in entries.items() if isinstance(entry, bytes)}
        calls: dict[str, tuple[Callable[[str], Reply], str]] = {
            "get -r": (self._download_tree, compute_tree_digest(entries)),
            "verify": (self._verify_tree, compute_json_digest([len(sizes), sum(sizes.values())])),
            "manifest export": (self._export_manifest, compute_json_digest(sizes)),
        }
        call, digest = calls[command]
        return self.recorder.record_call(command, NORTH, directory, lambda: call(directory), expected_digest=digest)

    def read_back(self, interface: str, path: str) -> None:
        """Read a file at North, or a directory if it was called remote-safe."""
        entry, claim = self.entries[path], self._claims.get(path)
        if isinstance(entry, bytes):
            read = self.recorder.record_get(interface, NORTH, path)
            read.kind, read.expected_digest, read.claim = "read_back", compute_digest(entry), claim
        elif claim is not None:
            self.recorder.record_call(
                "read_back_tree",
                NORTH,
                path,
                lambda: self._download_tree(path, "--no-redirect", "--replicated-prefix"),
                expected_digest=compute_tree_digest(self._list_entries_below(path)),
                claim=claim,
            )
