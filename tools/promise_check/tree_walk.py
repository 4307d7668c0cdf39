"""Random renames, deletions and restores under the faults, each followed by queries and reads at North."""

from __future__ import annotations

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from .history import SITES
from .recorder import Recorder
from .tree import TREE_COMMANDS, Tree

TREE_BEAMLINE = "/tree"
STEPS_PER_TREE = 25
STEP_INTERVAL_S = 0.1
MAX_DIRECTORY_DEPTH = 3
FILE_SIZES = (9, 70_001, 2_621_441)


def change_tree(tree: Tree, generator: random.Random, unused_name: str) -> str | None:
    """Return the changed path, or None if the change failed. Only a restore binds a name a second time."""
    prefix = f"{tree.dataset}/"
    names = {path.removeprefix(prefix): entry for path, entry in tree.entries.items() if path != tree.dataset}
    file_names = [name for name, entry in names.items() if entry is not None]
    action = generator.choice(["put", "put", "mv", "mv", "rm", "restore"])
    if action == "restore" and tree.deleted_entries:
        path = generator.choice(list(tree.deleted_entries))
        return path if tree.restore_entry(path.removeprefix(prefix)) else None
    if action == "rm" and file_names:
        return tree.dataset if tree.remove_entry(generator.choice(file_names)) else None
    if action == "mv" and names:
        return prefix + unused_name if tree.rename_entry(generator.choice(list(names)), unused_name) else None
    parents = [f"{name}/" for name in names if names[name] is None and name.count("/") < MAX_DIRECTORY_DEPTH]
    name = generator.choice(["", *parents]) + unused_name + generator.choice(["", "/file"])
    return prefix + name if tree.put_entries({name: generator.randbytes(generator.choice(FILE_SIZES))}) else None


def observe_path(tree: Tree, generator: random.Random, path: str) -> None:
    kind, interface = generator.choice(tree.list_queries(path))
    for read_path in {path, *tree.query_remote_safety(kind, interface, generator.choice(SITES), path)[:3]}:
        tree.read_back(generator.choice(tree.recorder.interfaces), read_path)
    if tree.entries[path] is None:
        tree.run_tree_command(generator.choice(TREE_COMMANDS), path)


class TreeWalk:
    def __init__(self, seed: int, proposal: str) -> None:
        self.trees: list[Tree] = []
        self._proposal = proposal
        self._generator = random.Random(f"{seed} trees of {proposal}")
        self._is_stopping = threading.Event()

    def request_stop(self) -> None:
        self._is_stopping.set()

    @contextlib.contextmanager
    def run_in_background(self, recorder: Recorder) -> Iterator[None]:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(self._walk_trees, recorder)
            try:
                yield
            finally:
                self.request_stop()
            future.result()

    def _walk_trees(self, recorder: Recorder) -> None:
        """A failed change may have taken effect, so a new dataset follows it."""
        for tree_index in itertools.count():
            tree = Tree(recorder, f"{TREE_BEAMLINE}/{self._proposal}/scan{tree_index}")
            self.trees.append(tree)
            for step_index in range(STEPS_PER_TREE):
                if self._is_stopping.wait(STEP_INTERVAL_S):
                    return
                changed_path = change_tree(tree, self._generator, f"step{step_index}")
                if changed_path is None:
                    self._is_stopping.wait(1)
                    break
                for path in (changed_path, self._generator.choice(tree.list_paths())):
                    if not self._is_stopping.is_set():
                        observe_path(tree, self._generator, path)
