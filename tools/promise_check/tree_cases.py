"""Changes during a WAN cut, after which no interface may call a path remote-safe, complete or current wrongly."""

from __future__ import annotations

import functools
import random
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterable, Sequence

from .history import COMMAND_LINE, NORTH, PRIMARY, SITES
from .probes import probe_read
from .rebinding import make_colliding_content
from .recorder import Recorder
from .tree import TREE_COMMANDS, Entry, Link, Tree
from .tree_walk import TREE_BEAMLINE

THREAD_COUNT = 96
FIRST, SECOND, THIRD = (random.Random(index).randbytes(70_001 + index) for index in range(3))
COLLIDING = make_colliding_content(FIRST, 100)
INITIAL_ENTRIES: dict[str, Entry] = {"run1/file": FIRST, "run2/file": SECOND, "old": THIRD, "latest": Link("run1")}

# A change that binds a vacated name may be refused during the cut. It is then repeated after the cut.
CHANGES: dict[str, Callable[[Tree], object]] = {
    "rename-file": lambda tree: tree.rename_entry("run1/file", "run2/renamed"),
    "rename-ancestor": lambda tree: tree.rename_entry("run1", "run3"),
    "restore": lambda tree: tree.restore_entry("old"),
    "new-file": lambda tree: tree.put_entries({"run2/new": THIRD}),
    "same-checksum": lambda tree: tree.remove_entry("run1/file"),
    "below-link": lambda tree: tree.remove_entry("latest"),
    "reused-directory": lambda tree: tree.rename_entry("run1", "run3"),
    "finished": lambda tree: None,
}
REBINDINGS: dict[str, Callable[[Tree, bool], bool]] = {
    "same-checksum": lambda tree, may_fail: tree.put_entries({"run1/file": COLLIDING}, may_fail),
    "below-link": lambda tree, may_fail: tree.put_entries({"latest/file": SECOND}, may_fail),
    "reused-directory": lambda tree, may_fail: tree.rename_entry("run2", "run1", may_fail),
}


def run_concurrently(calls: Iterable[Callable[[], object]]) -> None:
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        for future in [executor.submit(call) for call in calls]:
            future.result()


def query_trees(trees: Iterable[Tree], sites: Sequence[str]) -> None:
    run_concurrently(
        functools.partial(tree.query_remote_safety, kind, interface, site, path)
        for tree in trees
        for path in tree.list_paths()
        for kind, interface in tree.list_queries(path)
        for site in sites
    )


def read_back_paths(tree: Tree, paths: Iterable[str]) -> list[Callable[[], object]]:
    return [
        functools.partial(tree.read_back, interface, path)
        for path in paths
        for interface in ([COMMAND_LINE] if tree.entries[path] is None else tree.recorder.interfaces)
    ]


class TreeCases:
    """One dataset for each of CHANGES. They are created early, so that faults and an upgrade precede the changes."""

    def __init__(self, recorder: Recorder, proposal: str) -> None:
        self._recorder = recorder
        self._trees = {case: Tree(recorder, f"{TREE_BEAMLINE}/{proposal}/{case}") for case in CHANGES}
        self._refused_cases: list[str] = []

    def _wait_for_north(self) -> None:
        for tree in self._trees.values():
            self._recorder.record_command("tree_audit", PRIMARY, tree.dataset, "wait", tree.dataset, "--remote-safe")

    def create_trees(self) -> None:
        run_concurrently(functools.partial(tree.put_entries, INITIAL_ENTRIES) for tree in self._trees.values())
        self._trees["finished"].finish_dataset()

    def prepare_cut(self, recorder: Recorder) -> None:
        """The clients of `recorder` serve from now on. The repeated `finish` seals the names of an older format."""
        self._recorder = recorder
        for tree in self._trees.values():
            tree.recorder = recorder
        self._trees["restore"].remove_entry("old")
        self._trees["finished"].finish_dataset()
        self._wait_for_north()

    def change_trees(self) -> None:
        run_concurrently(functools.partial(CHANGES[case], tree) for case, tree in self._trees.items())

    def rebind_names(self) -> None:
        def rebind_name(case: str) -> None:
            if not REBINDINGS[case](self._trees[case], True):
                self._refused_cases.append(case)

        run_concurrently(functools.partial(rebind_name, case) for case in REBINDINGS)

    def query_trees(self, sites: Sequence[str] = SITES) -> None:
        query_trees(self._trees.values(), sites)

    def read_trees(self, must_succeed: bool = False) -> None:
        """The finished dataset is complete at North, which also knows without the primary what it lacks."""

        def run_tree_command(case: str, command: str) -> None:
            tree = self._trees[case]
            tree.run_tree_command(command, tree.dataset).must_succeed = must_succeed or case == "finished"

        calls = [call for tree in self._trees.values() for call in read_back_paths(tree, tree.list_paths())]
        calls += [functools.partial(run_tree_command, case, name) for case in CHANGES for name in TREE_COMMANDS]
        absent_path = f"{self._trees['finished'].dataset}/absent"
        run_concurrently([*calls, functools.partial(probe_read, self._recorder, "not_found", NORTH, absent_path)])

    def check_after_cut(self) -> None:
        self._wait_for_north()
        for case in self._refused_cases:
            REBINDINGS[case](self._trees[case], False)
        self._wait_for_north()
        self.query_trees()
        self.read_trees(must_succeed=True)

    def read_after_promotion(self, recorder: Recorder, other_trees: Sequence[Tree]) -> None:
        """Read these cases, and every path of `other_trees` that has not changed since it was called remote-safe."""
        self._recorder = recorder
        for tree in [*self._trees.values(), *other_trees]:
            tree.recorder = recorder
        self.read_trees()
        run_concurrently(call for tree in other_trees for call in read_back_paths(tree, tree.list_claimed_paths()))
