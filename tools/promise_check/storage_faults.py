"""Rounds with unreadable sectors and full state directories. They need root. No operation may fail."""

from __future__ import annotations

import contextlib
import shutil
import subprocess
from pathlib import Path
from typing import Callable, Iterator

from cell_damage import read_allocated_ranges
from local_cluster import PALDERA, Server, copy_sparse, kill_servers, kill_servers_with_etcd_members, wait_until

from .faults import FaultInjector, empty_directory
from .protection import wait_until_protected

FAULTY_FILE = PALDERA.with_name("faulty_file")
SECTOR_BYTES = 4096
STATE_FILE_SYSTEM_OPTIONS = "size=512m,mode=700"


@contextlib.contextmanager
def mount_unreadable_sector(device: Path, offset: int) -> Iterator[None]:
    file_system_id = device.stat().st_dev
    with subprocess.Popen([FAULTY_FILE, device, "unreadable", str(offset)], stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: device.stat().st_dev != file_system_id, f"faulty_file is mounted at {device}")
            yield
        finally:
            process.terminate()


@contextlib.contextmanager
def mount_small_file_system(directory: Path) -> Iterator[None]:
    """Move the contents of `directory` to a tmpfs at the same path, and back at the end of the context."""
    copy = directory.with_name("copied-state")
    copy_sparse(directory, copy)
    empty_directory(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", STATE_FILE_SYSTEM_OPTIONS, "tmpfs", directory], check=True)
    try:
        move_contents(copy, directory)
        yield
        copy_sparse(directory, copy)
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
    move_contents(copy, directory)


def move_contents(source: Path, target: Path) -> None:
    copy_sparse(source, target)
    shutil.rmtree(source)


class StorageFaultInjector(FaultInjector):
    def _list_rounds(self) -> list[Callable[[str], None]]:
        return [self._inject_unreadable_sectors, self._fill_state_directories]

    @contextlib.contextmanager
    def _restart_with_mount(self, server: Server, mount: contextlib.AbstractContextManager[None]) -> Iterator[None]:
        """`server` is down while `mount` begins and while it ends."""
        kill_servers_with_etcd_members([server])
        with mount:
            self._cluster.start_cluster()
            yield
            kill_servers_with_etcd_members([self._cluster.get_server(server.name)])
        self._cluster.start_cluster()

    def _crash_server(self, server: Server) -> None:
        self._describe_fault(f"kill {server.name}")
        kill_servers([server])
        self._hold_fault()

    def _choose_written_sector(self, device: Path) -> int:
        with device.open("rb") as file:
            ranges = [
                range(offset, offset + len(data), SECTOR_BYTES) for offset, data in read_allocated_ranges(file.fileno())
            ]
        return self._generator.choice(self._generator.choices(ranges, list(map(len, ranges)))[0])

    def _inject_unreadable_sectors(self, site: str) -> None:
        """`verify` reads every cell while the sectors are unreadable, and full protection must return."""
        *damaged_servers, crashed = self._choose_three_servers(site)
        with contextlib.ExitStack() as stack:
            for server in damaged_servers:
                device = self._choose_device("unreadable sector in", server, needs_replacement=False)
                mount = mount_unreadable_sector(device, self._choose_written_sector(device))
                stack.enter_context(self._restart_with_mount(server, mount))
            self._crash_server(crashed)
            self._cluster.start_cluster()
            wait_until_protected(self._cluster)

    def _fill_state_directories(self, site: str) -> None:
        *full_servers, crashed = self._choose_three_servers(site)
        with contextlib.ExitStack() as stack:
            for server in full_servers:
                self._describe_fault(f"fill the state directory of {server.name}")
                stack.enter_context(self._restart_with_mount(server, mount_small_file_system(server.state_directory)))
            fillers = [server.state_directory / "filler" for server in full_servers]
            for filler in fillers:  # `cp` ends with ENOSPC.
                subprocess.run(["cp", "--sparse=never", "/dev/zero", filler], stderr=subprocess.DEVNULL)
            self._cluster.wait_for_status(
                lambda status: status["full_state_directory_count"] == len(full_servers), "both are reported", site
            )
            self._crash_server(crashed)
            # `cluster up` waits for the etcd members, which need space.
            for filler in fillers:
                filler.unlink()
            self._cluster.start_cluster()
