"""Concurrent writers, readers and followers. A dataset has one writer, and binds no name twice."""

from __future__ import annotations

import itertools
import random
import threading
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Callable

from .history import COMMAND_LINE, LIBRARY, MOUNT, NORTH, PRIMARY, S3, SITES, Operation, get_dataset
from .rebinding import rebind_name
from .recorder import Recorder

WRITER_COUNT = 4
STEPS_PER_DATASET = 60
STEP_INTERVAL_S = 0.15
THREAD_LIMIT = 512
NAME_SUFFIXES = ("", ".h5", " é", "%2F+", "\n")
# Empty, below one cell, around one row of 10 x 256 KiB, and several rows.
FILE_SIZES = (0, 1, 9, 4097, 70_001, 70_001, 500_000, 500_000, 2_621_439, 2_621_440, 2_621_441, 12_000_003)


class DatasetWriter:
    """The mutations of one dataset. Each method returns whether its mutation was acknowledged before the stop."""

    def __init__(self, recorder: Recorder, dataset: str, paths: list[str], is_stopping: threading.Event) -> None:
        self.dataset = dataset
        self.stored_files: dict[str, bytes] = {}
        self._recorder = recorder
        self._paths = paths
        self._is_stopping = is_stopping

    def retry_until_acknowledged(self, interface: str, attempt: Callable[[str, bool], Operation]) -> bool:
        """`attempt` takes the interface and `is_retry`. A mount cannot repeat a write, so the command line does."""
        for attempt_index in itertools.count():
            is_retry = attempt_index > 0
            if attempt(COMMAND_LINE if is_retry and interface == MOUNT else interface, is_retry).is_acknowledged():
                return True
            if self._is_stopping.wait(1):
                break
        return False

    def _record_put(self, interface: str, path: str, content: bytes, kind: str = "put") -> Operation:
        return self._keep_name_if_abandoned(self._recorder.record_put(interface, path, content, kind))

    def _keep_name_if_abandoned(self, operation: Operation) -> Operation:
        """If the name of an unanswered request were vacated, that request could bind it a second time."""
        if operation.has_abandoned_request:
            self.stored_files.pop(operation.path, None)
        return operation

    def _put_file(self, interface: str, path: str, content: bytes) -> bool:
        return self.retry_until_acknowledged(interface, lambda name, _: self._record_put(name, path, content))

    def _create_files(self, generator: random.Random, interface: str, name: str, is_batch: bool) -> bool:
        directory = self.dataset + generator.choice(["", "", "/raw", "/raw/dark"])
        sizes = generator.choices(FILE_SIZES[:8], k=20) if is_batch else [generator.choice(FILE_SIZES)]
        files = {
            f"{name}-{index}{generator.choice(NAME_SUFFIXES)}": generator.randbytes(size)
            for index, size in enumerate(sizes)
        }
        new_files = {f"{directory}/{file_name}": content for file_name, content in files.items()}
        self.stored_files.update(new_files)
        self._paths.extend(new_files)
        if is_batch:
            return self.retry_until_acknowledged(COMMAND_LINE, lambda *_: self._recorder.record_batch(directory, files))
        return self._put_file(interface, *new_files.popitem())

    def _copy_file(self, source: str, path: str) -> bool:
        content = self.stored_files[path] = self.stored_files[source]
        self._paths.append(path)
        return self.retry_until_acknowledged(
            S3, lambda *_: self._keep_name_if_abandoned(self._recorder.record_copy(source, path, content))
        )

    def remove_file(self, interface: str, path: str) -> bool:
        del self.stored_files[path]
        # S3 would also remove a dataset that this empties, which ends its feeds.
        if interface == LIBRARY or (interface == S3 and not self.stored_files):
            interface = COMMAND_LINE
        return self.retry_until_acknowledged(
            interface, lambda name, is_retry: self._recorder.record_removal(name, path, is_retry)
        )

    def _rename_file(self, interface: str, path: str, target: str) -> bool:
        self.stored_files[target] = self.stored_files.pop(path)
        self._paths.append(target)
        return self.retry_until_acknowledged(
            interface, lambda name, is_retry: self._recorder.record_rename(name, path, target, is_retry)
        )

    def finish_dataset(self) -> bool:
        arguments = ("finish", PRIMARY, self.dataset, "finish", self.dataset)
        return self.retry_until_acknowledged(COMMAND_LINE, lambda *_: self._recorder.record_command(*arguments))

    def write_step(self, generator: random.Random, interface: str, name: str) -> bool:
        action = generator.choices(["put", "batch", "repeat", "overwrite", "mv", "rm"], [12, 2, 1, 1, 2, 1])[0]
        if action in ("put", "batch") or not self.stored_files:
            return self._create_files(generator, interface, name, is_batch=action == "batch")
        path = generator.choice(list(self.stored_files))
        if action == "repeat":
            return self._put_file(COMMAND_LINE if interface == MOUNT else interface, path, self.stored_files[path])
        if action == "overwrite":
            self._record_put(interface, path, b"other" + self.stored_files[path][5:], kind="overwrite")
            return True
        if action == "rm":
            return self.remove_file(interface, path)
        if interface == S3:  # S3 has no rename.
            return self._copy_file(path, f"{self.dataset}/{name}-copy")
        return self._rename_file(interface, path, f"{self.dataset}/{name}-renamed")


class Workload:
    """Each operation goes through one of the recorder's interfaces, at random."""

    step_interval_s = STEP_INTERVAL_S

    def __init__(self, recorder: Recorder, seed: int, beamline: str, deleted_fraction: float = 0) -> None:
        """`deleted_fraction` of each dataset's files is deleted before its end, which makes work for compaction."""
        self._deleted_fraction = deleted_fraction
        self._paths: list[str] = []
        self._recorder = recorder
        self._seed = seed
        self._beamline = beamline
        self._is_stopping = threading.Event()
        self._executor = ThreadPoolExecutor(THREAD_LIMIT)
        self._clients: list[Future[None]] = []
        self._followers: list[Future[Operation]] = []

    def list_beamlines(self) -> list[str]:
        return [f"/{self._beamline}{suffix}" for suffix in (*range(WRITER_COUNT), "r")]

    def start_clients(self) -> None:
        for index in range(WRITER_COUNT):
            self._clients.append(self._executor.submit(self._write_datasets, index))
        for index, site in enumerate(SITES * 2):
            self._clients.append(self._executor.submit(self._read_files, index, site))
        path, generator = f"/{self._beamline}r/proposal/scan/file", self._create_generator("rebinding")
        self._clients.append(
            self._executor.submit(rebind_name, self._recorder, path, generator, self.step_interval_s, self._is_stopping)
        )

    def request_stop(self) -> None:
        self._is_stopping.set()

    def join_clients(self) -> None:
        self.request_stop()
        for client in self._clients:
            client.result()

    def join_followers(self, timeout_s: float) -> None:
        """Interrupt the followers that have not ended after `timeout_s`."""
        while wait(self._followers, timeout_s).not_done:
            self._recorder.interrupt_operations()
            timeout_s = 1
        for follower in self._followers:
            follower.result()

    def _create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self._seed} {self._beamline} {purpose}")

    def _close_dataset(self, writer: DatasetWriter) -> bool:
        generator = self._create_generator(f"deletions in {writer.dataset}")
        for path in list(writer.stored_files):
            interface = generator.choice(self._recorder.interfaces)
            if generator.random() < self._deleted_fraction and not writer.remove_file(interface, path):
                return False
        return writer.finish_dataset()

    def _write_datasets(self, writer_index: int) -> None:
        generator = self._create_generator(f"writer {writer_index}")
        interface_generator = self._create_generator(f"interfaces of writer {writer_index}")
        interfaces = self._recorder.transfer_interfaces
        for dataset_index in itertools.count():
            dataset = f"/{self._beamline}{writer_index}/proposal/scan{dataset_index}"
            for site, interface in itertools.product(SITES, {COMMAND_LINE} | ({S3} & set(interfaces))):
                self._followers.append(
                    self._executor.submit(self._recorder.record_follow, interface, site, dataset, None)
                )
            writer = DatasetWriter(self._recorder, dataset, self._paths, self._is_stopping)
            for step_index in range(STEPS_PER_DATASET):
                is_acknowledged = writer.write_step(
                    generator, interface_generator.choice(interfaces), f"step{step_index}"
                )
                if not is_acknowledged or self._is_stopping.wait(self.step_interval_s):
                    return
            if not self._close_dataset(writer):
                return

    def _choose_path(self, generator: random.Random) -> str:
        return generator.choice(self._paths[-8:] if generator.random() < 0.5 else self._paths)

    def _read_files(self, reader_index: int, site: str) -> None:
        generator = self._create_generator(f"reader {reader_index}")
        interface_generator = self._create_generator(f"interfaces of reader {reader_index}")
        while not self._is_stopping.wait(self.step_interval_s / 3):
            if not self._paths:
                continue
            path = self._choose_path(generator)
            action = generator.choices(["get", "absent", "ls", "stat", "wait"], [8, 1, 4, 2, 1])[0]
            is_transfer = action in ("get", "absent")
            interface = interface_generator.choice(
                self._recorder.transfer_interfaces if is_transfer else self._recorder.interfaces
            )
            if is_transfer:
                follows_redirect = site == NORTH and generator.random() < 0.5
                self._recorder.record_get(
                    interface, site, path if action == "get" else f"{path}-absent", follows_redirect
                )
            elif action == "ls":
                self._recorder.record_listing(interface, site, get_dataset(path))
            elif action == "stat":
                self._recorder.record_stat(interface, site, path)
            else:
                self._recorder.record_wait(interface, site, path)
