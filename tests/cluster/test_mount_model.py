"""Random sequences of system calls have the results of a reference model. PALDERA_SEED selects one sequence."""

import errno
import os
import random
import stat
from dataclasses import dataclass, field

import pytest

from local_mount import open_mount
from mount_helpers import requires_fuse

pytestmark = requires_fuse

SEEDS = [int(os.environ["PALDERA_SEED"])] if "PALDERA_SEED" in os.environ else range(4)
STEP_COUNT = 600
NAMES = "abc"
# Around the page size, the largest request and the row size.
SIZES = [0, 1, 100, 4096, 70_000, 1 << 20, (5 << 19) - 1, 5 << 19, 6_000_000]


@dataclass(eq=False)
class Node:
    mode: int
    content: bytearray = field(default_factory=bytearray)
    children: dict = field(default_factory=dict)
    attributes: dict = field(default_factory=dict)
    descriptors: list = field(default_factory=list)  # A file is open while it has any.

    def is_directory(self):
        return stat.S_ISDIR(self.mode)


def check_precondition(condition, error_number):
    if not condition:
        raise OSError(error_number, "expected by the model")


def get_outcome(function):
    try:
        return function()
    except OSError as error:
        return errno.errorcode[error.errno]


class ModelRun:
    """Each step_ method returns two functions: one for the mount, and one for the model."""

    def __init__(self, dataset, seed, is_staging):
        self.dataset = dataset
        self.is_staging = is_staging
        self.random = random.Random(seed)
        self.root = Node(stat.S_IFDIR | 0o755)
        self.open_files = []

    def choose_path(self):
        names, node = [], self.root
        while True:
            names.append(self.random.choice(NAMES))
            node = node.children.get(names[-1])
            if node is None or not node.is_directory() or len(names) == 3 or self.random.random() < 0.3:
                return names

    def get_parent(self, names):
        node = self.root
        for name in names[:-1]:
            node = node.children[name]
        return node

    def get_node(self, names):
        check_precondition(names[-1] in self.get_parent(names).children, errno.ENOENT)
        return self.get_parent(names).children[names[-1]]

    def get_file(self, names):
        check_precondition(not self.get_node(names).is_directory(), errno.EISDIR)
        return self.get_node(names)

    def step_open(self, names, path):
        flags = self.random.choice([os.O_WRONLY, os.O_RDWR]) | self.random.choice([0, os.O_TRUNC, os.O_EXCL])
        opened = []

        def update_model():
            children = self.get_parent(names).children
            check_precondition(names[-1] not in children or not flags & os.O_EXCL, errno.EEXIST)
            if names[-1] in children:
                check_precondition(self.get_file(names).descriptors or self.is_staging, errno.EPERM)
            node = children.setdefault(names[-1], Node(stat.S_IFREG | 0o600))
            if flags & os.O_TRUNC:
                node.content.clear()
            node.descriptors += opened
            self.open_files += [(node, descriptor) for descriptor in opened]

        return lambda: opened.append(os.open(path, flags | os.O_CREAT, 0o600)), update_model

    def step_make_directory(self, names, path):
        def update_model():
            check_precondition(names[-1] not in self.get_parent(names).children, errno.EEXIST)
            self.get_parent(names).children[names[-1]] = Node(stat.S_IFDIR | 0o700)

        return lambda: os.mkdir(path, 0o700), update_model

    def step_unlink(self, names, path):
        def update_model():
            self.get_file(names)
            del self.get_parent(names).children[names[-1]]

        return lambda: os.unlink(path), update_model

    def step_remove_directory(self, names, path):
        def update_model():
            check_precondition(self.get_node(names).is_directory(), errno.ENOTDIR)
            check_precondition(not self.get_node(names).children, errno.ENOTEMPTY)
            del self.get_parent(names).children[names[-1]]

        return lambda: os.rmdir(path), update_model

    def step_rename(self, names, path):
        new_names = self.choose_path()

        def update_model():
            node = self.get_node(names)
            if new_names == names:
                return
            check_precondition(new_names[: len(names)] != names, errno.EINVAL)
            check_precondition(names[: len(new_names)] != new_names, errno.ENOTEMPTY)
            if target := self.get_parent(new_names).children.get(new_names[-1]):
                check_precondition(target.is_directory() or not node.is_directory(), errno.ENOTDIR)
                check_precondition(node.is_directory() or not target.is_directory(), errno.EISDIR)
                check_precondition(self.is_staging, errno.EBUSY if target.descriptors else errno.EPERM)
                check_precondition(not target.children, errno.ENOTEMPTY)
                if target is node:
                    return
            self.get_parent(new_names).children[new_names[-1]] = self.get_parent(names).children.pop(names[-1])

        return lambda: os.rename(path, self.dataset.joinpath(*new_names)), update_model

    def step_link(self, names, path):
        new_names = self.choose_path()

        def update_model():
            node, children = self.get_node(names), self.get_parent(new_names).children
            check_precondition(new_names[-1] not in children, errno.EEXIST)
            check_precondition(self.is_staging and not node.is_directory(), errno.EPERM)
            children[new_names[-1]] = node

        return lambda: os.link(path, self.dataset.joinpath(*new_names)), update_model

    def step_truncate(self, names, path):
        size = self.choose_size()

        def update_model():
            node = self.get_file(names)
            check_precondition(node.descriptors or self.is_staging, errno.EPERM)
            node.content[:] = node.content[:size].ljust(size, b"\0")

        return lambda: os.truncate(path, size), update_model

    def step_change_mode(self, names, path):
        mode = 0o700 | self.random.getrandbits(6)

        def update_model():
            self.get_node(names).mode = stat.S_IFMT(self.get_node(names).mode) | mode

        return lambda: os.chmod(path, mode), update_model

    def step_set_attribute(self, names, path):
        name, value = f"user.{self.random.choice(NAMES)}", self.random.randbytes(self.random.randrange(9))
        return lambda: os.setxattr(path, name, value), lambda: self.get_node(names).attributes.update({name: value})

    def step_describe(self, names, path):
        return lambda: describe_path(path), lambda: describe_node(self.get_node(names))

    def choose_size(self):
        return self.random.choice(SIZES) if self.random.random() < 0.7 else self.random.randrange(3_000_000)

    def change_open_file(self):
        node, descriptor = self.random.choice(self.open_files)
        action = self.random.choice(
            ["write", "write", "write", "truncate", "synchronize", "duplicate", "close", "close"]
        )
        if action == "write":
            offset = self.random.choice([len(node.content) % 9_000_000, self.choose_size()])
            data = self.random.randbytes(self.choose_size() + 1)
            assert os.pwrite(descriptor, data, offset) == len(data)
            node.content[:] = node.content.ljust(offset, b"\0")
            node.content[offset : offset + len(data)] = data
        elif action == "truncate":
            size = self.choose_size()
            os.ftruncate(descriptor, size)
            node.content[:] = node.content[:size].ljust(size, b"\0")
        elif action == "synchronize":
            os.fsync(descriptor)
        elif action == "duplicate":
            node.descriptors.append(os.dup(descriptor))
            self.open_files.append((node, node.descriptors[-1]))
        else:
            assert os.fstat(descriptor).st_size == len(node.content)
            self.close_file(node, descriptor)

    def close_file(self, node, descriptor):
        node.descriptors.remove(descriptor)
        self.open_files.remove((node, descriptor))
        os.close(descriptor)

    def run_step(self, index):
        if self.open_files and self.random.random() < 0.45:
            return self.change_open_file()
        step_names = [name for name in dir(self) if name.startswith("step_")] + ["step_open", "step_describe"]
        step_name, names = self.random.choice(step_names), self.choose_path()
        call_mount, call_model = getattr(self, step_name)(names, self.dataset.joinpath(*names))
        is_equal = (actual := get_outcome(call_mount)) == (expected := get_outcome(call_model))
        assert is_equal, f"step {index}, {step_name} {names}: {actual!r:.300} instead of {expected!r:.300}"


def describe_path(path):
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    if path.is_dir():
        return path.stat().st_mode, attributes, {name: describe_path(path / name) for name in os.listdir(path)}
    return path.stat().st_mode, attributes, path.read_bytes()


def describe_node(node):
    if node.is_directory():
        children = {name: describe_node(child) for name, child in node.children.items()}
        return node.mode, node.attributes, children
    return node.mode, node.attributes, bytes(node.content)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("is_staging", [False, True], ids=["ordinary", "staging"])
def test_random_operations_match_the_model(shared_cluster, seed, is_staging):
    # The small budget makes open files larger than memory.
    with open_mount(shared_cluster, "-o", "memory_budget=32MiB,threads=2") as mount:
        run = ModelRun(mount.create_dataset(), seed, is_staging)
        store_path = mount.get_store_path(run.dataset)
        if is_staging:
            shared_cluster.run_command("stage", store_path)
        try:
            for index in range(STEP_COUNT):
                run.run_step(index)
        finally:
            while run.open_files:
                run.close_file(*run.open_files[0])
    shared_cluster.run_command("finish", store_path)
    shared_cluster.run_command("wait", store_path, "--remote-safe")
    for site in ("primary", "north"):
        with open_mount(shared_cluster, site=site) as mount:
            is_equal = describe_path(mount.get_path(store_path))[2] == describe_node(run.root)[2]
            assert is_equal, f"the final tree differs at {site}"
